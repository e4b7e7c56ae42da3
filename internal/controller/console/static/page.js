// Shows the overview, or the page that the URL's fragment names.
import { createElement, createNote, formatRoute, setChildren, setKey } from "./dom.js";
import { buildCallerRequest, buildEventRequest, createCallersPanel, createCircuitsPanel, createDenialsPanel, createPeriodForm, endsInPast, selectOwnCircuits, selectOwnEvents } from "./events.js";
import { createIdentitySections, runAction } from "./identity.js";
import { createLoadSections, listLoadPolls } from "./load.js";
import { createLossForm, createLossSections, listLossPolls } from "./loss.js";
import { readOffsets, readParameters } from "./paging.js";
import { createVerdict } from "./parts.js";
import { pollRoute } from "./request.js";
import { createRouterSections } from "./router.js";
import { createSearchSections } from "./search.js";
import { createServiceSections } from "./service.js";

const descriptionIntervalMs = 2000;
// A request for events reads the controllers' disks, and one for callers reads the whole period.
const eventIntervalMs = 5000;
const callerIntervalMs = 60000;

// A poll is the options of pollRoute, with its route and the field of the results that it sets. selectResponse converts each response.
// isComplete means that the response holds every page of its lists, so that paging needs no request.
function listObjectPolls(kind, name, request) {
  // Each type has its own request, so that frequent circuits do not displace denials.
  const eventPolls = ["circuit", "denial"].map((type) => ({
    field: type, route: "events", intervalMs: endsInPast(type) ? callerIntervalMs : eventIntervalMs, skipsHiddenTab: true,
    buildRequest: () => buildEventRequest(name, type), selectResponse: (response) => selectOwnEvents(kind, name, response),
  }));
  return [
    { field: "description", route: kind, intervalMs: descriptionIntervalMs, buildRequest: () => request }, ...eventPolls,
    {
      field: "callers", route: "callers", intervalMs: callerIntervalMs, skipsHiddenTab: true,
      buildRequest: () => buildCallerRequest(kind, name), selectResponse: (response) => selectOwnCircuits(kind, name, response),
    },
  ];
}

const listSearchPolls = (route, query, { offsets, flag }) => [{ field: "description", route, intervalMs: descriptionIntervalMs, buildRequest: () => ({ query, offsets, flag }) }];

// Each kind is a parameter of the fragment. The first that the fragment has selects the page.
// A kind with formatTitle shows no single object, so its parameter may be empty, and it has no events.
const pageKinds = [
  { kind: "what-if", formatTitle: () => "What a loss would do", listPolls: listLossPolls, createSections: createLossSections },
  { kind: "load", formatTitle: () => "What is slow or busy", listPolls: listLoadPolls, createSections: createLoadSections },
  { kind: "identity", option: "service", listPolls: listObjectPolls, createSections: createIdentitySections },
  { kind: "router", option: "after", listPolls: listObjectPolls, createSections: createRouterSections },
  { kind: "service", listPolls: listObjectPolls, createSections: createServiceSections },
  { kind: "search", option: "flag", formatTitle: (query) => query || "Everything", listPolls: listSearchPolls, createSections: createSearchSections },
];

function createEventSections({ kind, formatTitle }, { callers = {}, denial = {}, circuit = {} }) {
  return formatTitle ? [] : [createPeriodForm(), kind === "service" && createCallersPanel(callers), createDenialsPanel(kind, denial), createCircuitsPanel(kind, circuit, callers)];
}

function createContent(pageKind, request, results) {
  const { kind, createSections } = pageKind;
  const { response, error } = results.description ?? {};
  if (error?.code === "NOT_FOUND" && kind === "what-if") return [createLossForm(), createVerdict({ headline: "This loss cannot be predicted", detail: error.message })];
  if (error?.code === "NOT_FOUND") {
    const nextStep = "Check the spelling. The search finds a name by any part of it. If it was deleted, its records are below.";
    return [createVerdict({ headline: `No ${kind} has this name`, nextStep }), createEventSections(pageKind, results)];
  }
  if (!response && !error) return createNote("Loading");
  if (!response) {
    const nextStep = "The overview shows the controllers' state. On the host of one that runs, `holdfast explain IDENTITY --data-dir DIR` works however long quorum has been lost.";
    return createVerdict({ headline: "This page is not available now", detail: error.message, nextStep: error.code !== "INVALID_ARGUMENT" && nextStep });
  }
  const sections = [...createSections(response, request, results), ...createEventSections(pageKind, results)];
  return [
    error && setKey("error", createElement("p", "failure", `This page is out of date, because it cannot be refreshed (${error.code}).`)),
    sections.filter(Boolean).map((section) => {
      section.classList.toggle("stale", Boolean(error));
      return section;
    }),
  ];
}

// showPage keeps results up to date, and shows them, until signal aborts. isRefresh repeats every request at once.
function showPage(pageKind, results, signal, isRefresh) {
  const { kind, option, formatTitle, listPolls } = pageKind;
  const parameters = readParameters();
  const name = parameters.get(kind);
  const request = { name, offsets: readOffsets(), ...(option && { [option]: parameters.get(option) ?? "" }) };
  const renderPage = () => setChildren("page", createElement("h1", "", formatTitle?.(name) ?? name, " ", createElement("small", "", kind)), createContent(pageKind, request, results));
  function setResult(field, result) {
    results[field] = result;
    renderPage();
  }
  renderPage();
  document.getElementById("page").addEventListener("click", async ({ target }) => {
    if (!target.dataset.action) return;
    const outcome = await runAction(target.dataset.action, name);
    if (!signal.aborted) setResult("outcome", outcome);
  }, { signal });
  for (const { field, route, isComplete, selectResponse = (response) => response, ...options } of listPolls(kind, name, request)) {
    const handleResult = (result) => setResult(field, { ...result, response: result.response && selectResponse(result.response) });
    const delayMs = isComplete && !isRefresh && results[field]?.response ? results[field].requestedAt + options.intervalMs - performance.now() : 0;
    setTimeout(() => pollRoute(route, { ...options, signal }, handleResult), delayMs);
  }
}

// startPages calls handleNavigation with the name of the object shown, if any, and a signal that aborts at the next navigation.
export function startPages(handleNavigation) {
  const page = document.getElementById("page");
  const overview = document.getElementById("overview");
  let polling;
  let shown = {};
  // showRoute returns whether the subject has changed. Another page of one of its lists keeps the rest in place.
  function showRoute(isRefresh = false) {
    polling?.abort();
    polling = new AbortController();
    const parameters = readParameters();
    const pageKind = pageKinds.find(({ kind, formatTitle }) => (formatTitle ? parameters.has(kind) : parameters.get(kind)));
    const subject = JSON.stringify([...pageKinds.map(({ kind }) => kind), "region"].map((name) => parameters.getAll(name)));
    const period = JSON.stringify([parameters.get("period"), parameters.get("until")]);
    const isNew = subject !== shown.subject;
    shown = { subject, period, results: isNew ? {} : period === shown.period ? shown.results : { description: shown.results.description } };
    page.hidden = !pageKind;
    overview.hidden = !page.hidden;
    document.body.classList.toggle("has-page", !page.hidden);
    if (pageKind) showPage(pageKind, shown.results, polling.signal, isRefresh);
    // A field that the user has edited keeps its value when the fragment changes its default.
    for (const form of page.querySelectorAll("form")) form.reset();
    handleNavigation(pageKind && (pageKind.formatTitle ?? String)(parameters.get(pageKind.kind)), polling.signal);
    return isNew;
  }
  window.addEventListener("hashchange", () => {
    if (!showRoute()) return;
    window.scrollTo(0, 0);
    (page.hidden ? overview : page).focus({ preventScroll: true });
  });
  // A form's fields are the parameters of the page that it opens.
  page.addEventListener("submit", (event) => {
    event.preventDefault();
    const hash = formatRoute([...new FormData(event.target)].map(([name, value]) => [name, value.trim()]));
    // An equal fragment causes no hashchange.
    if (hash === location.hash) showRoute(true);
    else location.hash = hash;
  });
  showRoute();
}
