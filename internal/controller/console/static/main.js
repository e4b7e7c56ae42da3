// Polling and navigation. Each route has its own loop, so that a slow one never delays the countdown.
import { assessCluster, describeCluster, describeFailure, renderBanner } from "./banner.js";
import { buildHistoryRequest, mergeHistories, renderCharts } from "./charts.js";
import { setChildren } from "./dom.js";
import { renderNetwork } from "./network.js";
import { startPages } from "./page.js";
import { readOffsets } from "./paging.js";
import { pollRoute } from "./request.js";
import { startSearch } from "./search.js";
import { renderCapabilities, renderMembers } from "./status.js";

const windowSelect = document.getElementById("window");
// results holds the last result of pollRoute for each route.
const results = { status: {}, network: {}, history: {} };
// pageName is the name of the object that is shown, or undefined on the overview.
let pageName;

// watchRoute marks the body with class ROUTE-stale while the route fails.
function watchRoute(route, options, handleResponse) {
  pollRoute(route, options, (result) => {
    results[route] = result;
    document.body.classList.toggle(`${route}-stale`, Boolean(result.error));
    if (!result.error) handleResponse(result.response);
    updateBanner();
  });
}

function updateBanner() {
  const { response: status, error, requestedAt } = results.status;
  // The age counts from the request, so the countdown errs early.
  const elapsedMs = status && performance.now() - requestedAt;
  if (error) {
    renderBanner(describeFailure(error, elapsedMs), pageName);
    setChildren("capabilities");
  } else if (status) {
    const assessment = assessCluster(status, results.network.error ? undefined : results.network.response, elapsedMs);
    renderBanner(describeCluster(assessment), pageName);
    renderCapabilities(assessment);
  }
}

function updateCharts() {
  if (results.status.response) renderCharts(results.status.response, Number(windowSelect.value));
}

watchRoute("status", { intervalMs: 1000 }, renderMembers);
watchRoute("history", { intervalMs: 2000, buildRequest: buildHistoryRequest }, (response) => {
  mergeHistories(response);
  updateCharts();
});
setInterval(updateBanner, 250);
windowSelect.addEventListener("change", updateCharts);
startSearch();
startPages((name, signal) => {
  pageName = name;
  watchRoute("network", { intervalMs: 2000, buildRequest: () => ({ offsets: readOffsets() }), signal }, renderNetwork);
  updateBanner();
});
