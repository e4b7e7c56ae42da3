import { createBadge, createElement, formatCount, setChildren } from "./dom.js";
import { fetchData } from "./request.js";

const kindTitles = { KIND_IDENTITY: "Identities", KIND_SERVICE: "Services", KIND_ROUTER: "Routers" };
const flagSeverities = { blocked: "critical", offline: "critical", draining: "warning" };

function createGroup({ kind, matchCount, matches }) {
  const note = matchCount > matches.length ? `first ${matches.length} of ${formatCount(matchCount)}` : formatCount(matchCount);
  return createElement("section", "",
    createElement("h2", "", kindTitles[kind], createElement("small", "", note)),
    matches.map(({ name, attributes, flags }) => createElement("div", "match",
      createElement("b", "", name), createElement("span", "muted", attributes.join(" ")),
      flags.map((flag) => createBadge(flagSeverities[flag] ?? "neutral", flag)))));
}

async function createResults(query) {
  try {
    const groups = (await fetchData("search", { query })).groups.filter(({ matchCount }) => matchCount > 0);
    // The smallest group is the most specific.
    groups.sort((a, b) => a.matchCount - b.matchCount);
    return groups.length > 0 ? groups.map(createGroup) : createElement("p", "muted", `Nothing matches “${query}”.`);
  } catch (error) {
    return createElement("p", "failure", `${error.code}: ${error.message}`);
  }
}

export function startSearch() {
  const input = document.getElementById("query");
  const results = document.getElementById("results");
  let isSearching = false;
  // One request is in flight at most, so that typing occupies one core of one controller.
  async function updateResults() {
    if (isSearching) return;
    isSearching = true;
    for (let query; query !== input.value.trim();) {
      query = input.value.trim();
      setChildren("results", query ? await createResults(query) : []);
      results.hidden = !query;
    }
    isSearching = false;
  }
  input.addEventListener("input", updateResults);
  input.addEventListener("focus", updateResults);
  document.addEventListener("click", ({ target }) => {
    if (!target.closest("#search")) results.hidden = true;
  });
  document.addEventListener("keydown", (event) => {
    if (event.key === "Escape") results.hidden = true;
    if (event.key === "/" && event.target !== input) {
      event.preventDefault();
      input.focus();
    }
  });
}
