// Polling. Each route has its own loop, so that a slow one never delays the countdown.
import { buildHistoryRequest, mergeHistories, renderCharts } from "./charts.js";
import { renderNetwork, renderNetworkFailure } from "./network.js";
import { fetchData } from "./request.js";
import { startSearch } from "./search.js";
import { renderCountdown, renderMembers, renderStatusFailure } from "./status.js";

const windowSelect = document.getElementById("window");
// requestedAt is when the request for status was sent, so the countdown errs early.
let status, requestedAt, statusError;

// pollRoute marks the body with class ROUTE-stale while the route fails.
async function pollRoute(route, intervalMs, { buildRequest, handleResponse, handleError }) {
  for (;;) {
    const startedAt = performance.now();
    let isStale = false;
    try {
      handleResponse(await fetchData(route, buildRequest?.()), startedAt);
    } catch (error) {
      isStale = true;
      if (error.code) handleError?.(error);
      else reportError(error);
    }
    document.body.classList.toggle(`${route}-stale`, isStale);
    await new Promise((resolve) => setTimeout(resolve, intervalMs));
  }
}

function updateCountdown() {
  const elapsedMs = status && performance.now() - requestedAt;
  if (statusError) renderStatusFailure(statusError, elapsedMs);
  else if (status) renderCountdown(status, elapsedMs);
}

function updateCharts() {
  if (status) renderCharts(status, Number(windowSelect.value));
}

pollRoute("status", 1000, {
  handleResponse(response, startedAt) {
    const isFirst = !status;
    [status, requestedAt, statusError] = [response, startedAt, undefined];
    renderMembers(status);
    updateCountdown();
    if (isFirst) updateCharts();
  },
  handleError(error) { statusError = error; },
});
pollRoute("history", 2000, {
  buildRequest: buildHistoryRequest,
  handleResponse(response) {
    mergeHistories(response);
    updateCharts();
  },
});
pollRoute("network", 3000, { handleResponse: renderNetwork, handleError: renderNetworkFailure });
setInterval(updateCountdown, 250);
windowSelect.addEventListener("change", updateCharts);
startSearch();
