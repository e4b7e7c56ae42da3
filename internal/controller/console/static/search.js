import { createBadge, createElement, createLink, createNote, createPanel, formatCount, setAttributes, setChildren, setKey } from "./dom.js";
import { createPagedList, pageByOffset } from "./paging.js";
import { createInput, createSelect } from "./parts.js";
import { fetchData } from "./request.js";

const refreshIntervalMs = 3000;
const maxSuggestionCount = 20;
const kinds = {
  KIND_IDENTITY: { parameter: "identity", title: "Identities" },
  KIND_SERVICE: { parameter: "service", title: "Services" },
  KIND_ROUTER: { parameter: "router", title: "Routers" },
};
const flagSeverities = { blocked: "critical", offline: "critical", "cut off": "critical", "incompatible version": "critical", degraded: "warning", draining: "warning" };

function createMatches(kind, matches) {
  return matches.map(({ name, attributes, flags }) => setAttributes(createLink({ [kinds[kind].parameter]: name }, [
    createElement("b", "", name), createElement("span", "muted", attributes.join(" ")),
    flags.map((flag) => createBadge(flagSeverities[flag] ?? "neutral", flag)),
  ]), { class: "match", "data-key": name }));
}

function createSuggestions({ kind, matchCount, matches }, query) {
  return setKey(kind, createElement("section", "",
    createElement("h2", "", kinds[kind].title, createElement("small", "", formatCount(matchCount))), createMatches(kind, matches.slice(0, maxSuggestionCount)),
    matchCount > maxSuggestionCount && setAttributes(createLink({ search: query }, `Show all ${formatCount(matchCount)}`), { class: "match" })));
}

const flagLabels = {
  "": "In any state", offline: "Offline", blocked: "Blocked", degraded: "Degraded", "cut off": "Cut off",
  "not enrolled": "Not enrolled", "never seen": "Never seen", "never hosted": "Never hosted", draining: "Draining", admin: "Admins", transit: "Transit routers",
};

// createSearchSections makes the page of all matches.
export function createSearchSections({ groups }, { name, flag }) {
  const form = createElement("form", "",
    createInput({ name: "search", value: name, maxlength: 256, placeholder: "Name or attribute", "aria-label": "Name or attribute", autocapitalize: "off", spellcheck: false }),
    setAttributes(createSelect("flag", flagLabels, flag), { "aria-label": "State" }), createElement("button", "", "Filter"));
  return [form, ...groups.map(({ kind, matchCount, matches }) => {
    const paging = pageByOffset(kind, matches.length, matchCount);
    return createPanel(kinds[kind].title, paging.note, createPagedList(paging, matches.length > 0 ? createMatches(kind, matches) : createNote("None.")));
  })];
}

async function createResults(query) {
  try {
    const groups = (await fetchData("search", { query })).groups.filter(({ matchCount }) => matchCount > 0);
    // An exact name comes first. Otherwise the smallest group is the most specific.
    const rankGroup = ({ matches, matchCount }) => (matches[0].name === query ? 0 : matchCount);
    groups.sort((a, b) => rankGroup(a) - rankGroup(b));
    return groups.length > 0 ? groups.map((group) => createSuggestions(group, query)) : createNote(`Nothing matches “${query}”.`);
  } catch (error) {
    return createElement("p", "failure", error.code === "INVALID_ARGUMENT" ? error.message : `Search is not available now (${error.code}).`);
  }
}

export function startSearch() {
  const search = document.getElementById("search");
  const input = document.getElementById("query");
  const results = document.getElementById("results");
  const listMatches = () => [...results.querySelectorAll("a")];
  // isOpen is whether the user expects results. It can end while a request is in flight.
  let isOpen = false;
  // pendingUpdate is set while a request is in flight. There is at most one, so typing occupies one core of one controller.
  let pendingUpdate;

  async function fetchResults() {
    for (let query; query !== input.value.trim();) {
      query = input.value.trim();
      const content = query && await createResults(query);
      const hadFocus = results.contains(document.activeElement);
      setChildren("results", content);
      if (hadFocus && !results.contains(document.activeElement)) input.focus();
      results.hidden = !query || !isOpen;
    }
  }
  function openResults() {
    isOpen = true;
    pendingUpdate ??= fetchResults().finally(() => { pendingUpdate = undefined; });
    return pendingUpdate;
  }
  function closeResults() {
    isOpen = false;
    results.hidden = true;
  }
  const keyHandlers = {
    async ArrowDown() {
      // The matches that are shown may be those of an earlier query.
      if (document.activeElement === input) await openResults();
      if (isOpen) listMatches()[listMatches().indexOf(document.activeElement) + 1]?.focus();
    },
    ArrowUp: () => (listMatches()[listMatches().indexOf(document.activeElement) - 1] ?? input).focus(),
    Escape() {
      input.focus();
      closeResults();
    },
    async Enter() {
      if (document.activeElement !== input) return document.activeElement.click();
      await openResults();
      listMatches()[0]?.click();
    },
  };

  input.addEventListener("input", openResults);
  input.addEventListener("focus", openResults);
  input.addEventListener("click", openResults);
  search.addEventListener("keydown", (event) => {
    if (!Object.hasOwn(keyHandlers, event.key) || event.isComposing || event.ctrlKey || event.metaKey) return;
    event.preventDefault();
    keyHandlers[event.key]();
  });
  document.addEventListener("click", ({ target }) => {
    const link = target.closest("a");
    if (!search.contains(target) || link) closeResults();
    // A link to the page that is shown causes no navigation, which would have moved the focus.
    if (results.contains(link) && link.href === location.href) document.getElementById("page").focus();
  });
  document.addEventListener("focusin", ({ target }) => {
    if (!search.contains(target)) closeResults();
  });
  document.addEventListener("keydown", (event) => {
    if (event.key !== "/" || event.target instanceof HTMLInputElement) return;
    event.preventDefault();
    input.focus();
    input.select();
  });
  setInterval(() => isOpen && !document.hidden && openResults(), refreshIntervalMs);
}
