const requestTimeoutMs = 8000;
// A search of the access log may read all of it.
const searchTimeoutMs = 120000;
// This exceeds the time in which holdfast console answers a write or a preview itself.
const postTimeoutMs = 60000;

const createFailure = (code, message, isUnanswered) => Object.assign(new Error(message), { code, isUnanswered });

// fetchData rejects with an Error whose code is an API error code, SIGNED_OUT or DISCONNECTED.
// Its isUnanswered is true if no answer of holdfast console has arrived, so that a write may have applied.
export async function fetchData(route, request = {}, method = "GET") {
  const isPost = method === "POST";
  const timeoutMs = isPost ? postTimeoutMs : ["events", "callers", "load"].includes(route) ? searchTimeoutMs : requestTimeoutMs;
  let response;
  try {
    const query = new URLSearchParams({ request: JSON.stringify(request) });
    response = await fetch(isPost ? `data/${route}` : `data/${route}?${query}`, { method, body: isPost ? query : undefined, signal: AbortSignal.timeout(timeoutMs) });
    if (response.ok) return await response.json();
  } catch (cause) {
    if (cause.name === "TimeoutError") throw createFailure("UNAVAILABLE", `no response within ${timeoutMs / 1000} s`, true);
    throw createFailure("DISCONNECTED", "no connection to holdfast console", true);
  }
  // Only the proxy refuses with status 401 and a body that is not JSON.
  const fallback = response.status === 401 ? { code: "SIGNED_OUT", message: "this tab is signed out" } : { code: "DISCONNECTED", message: `HTTP status ${response.status}` };
  const { code, message } = await response.json().catch(() => fallback);
  throw createFailure(code, message, code === "DISCONNECTED");
}

// pollRoute calls handleResult({ response, error, requestedAt }) until signal aborts.
// After a failure, response and requestedAt are those of the last success, if any.
export async function pollRoute(route, { intervalMs, buildRequest, signal, skipsHiddenTab }, handleResult) {
  let result = {};
  while (!signal?.aborted) {
    if (skipsHiddenTab && document.hidden) await new Promise((resolve) => document.addEventListener("visibilitychange", resolve, { once: true }));
    const requestedAt = performance.now();
    result = await fetchData(route, buildRequest?.()).then((response) => ({ response, requestedAt }), (error) => ({ ...result, error }));
    try {
      if (!signal?.aborted) handleResult(result);
    } catch (error) {
      reportError(error);
    }
    await new Promise((resolve) => setTimeout(resolve, intervalMs));
  }
}
