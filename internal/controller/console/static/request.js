const requestTimeoutMs = 6000;

// fetchData rejects with an Error whose code is an API error code, or DISCONNECTED.
export async function fetchData(route, request = {}) {
  let response;
  try {
    const query = new URLSearchParams({ request: JSON.stringify(request) });
    response = await fetch(`data/${route}?${query}`, { signal: AbortSignal.timeout(requestTimeoutMs) });
    if (response.ok) return await response.json();
  } catch (cause) {
    throw Object.assign(new Error(cause.message), { code: "DISCONNECTED" });
  }
  const failure = await response.json().catch(() => ({ code: "DISCONNECTED", message: `HTTP status ${response.status}` }));
  throw Object.assign(new Error(failure.message), { code: failure.code });
}
