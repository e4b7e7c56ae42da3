// Shows the overview, or the page that the URL's fragment names.
import { createElement, createNote, formatRoute, setChildren, setKey } from "./dom.js";
import { buildCallerRequest, buildEventRequest, createCallersPanel, createCircuitsPanel, createDenialsPanel, createPeriodForm, selectOwnCircuits, selectOwnEvents } from "./events.js";
import { createIdentitySections, runAction } from "./identity.js";
import { readOffsets, readParameters } from "./paging.js";
import { createVerdict } from "./parts.js";
import { pollRoute } from "./request.js";
import { createRouterSections } from "./router.js";
import { createSearchSections } from "./search.js";
import { createServiceSections } from "./service.js";

// Each kind is a parameter of the fragment and a data route. The first that the fragment has selects the page.
const pageKinds = [
  { kind: "identity", option: "service", createSections: createIdentitySections },
  { kind: "router", option: "after", createSections: createRouterSections },
  { kind: "service", createSections: createServiceSections },
  { kind: "search", createSections: createSearchSections },
];
const descriptionIntervalMs = 2000;
// A request for events reads the controllers' disks, and one for callers reads the whole period.
const eventIntervalMs = 5000;
const callerIntervalMs = 60000;

function createEventSections(kind, { callers = {}, denial = {}, circuit = {} }) {
  return kind === "search" ? [] : [createPeriodForm(), kind === "service" && createCallersPanel(callers), createDenialsPanel(kind, denial), createCircuitsPanel(kind, circuit, callers)];
}

function createContent({ kind, createSections }, request, results) {
  const { response, error } = results.description ?? {};
  if (error?.code === "NOT_FOUND") {
    const nextStep = "Check the spelling. The search finds a name by any part of it. If it was deleted, its records are below.";
    return [createVerdict({ headline: `No ${kind} has this name`, nextStep }), createEventSections(kind, results)];
  }
  if (!response && !error) return createNote("Loading");
  if (!response) {
    const nextStep = "The overview shows the controllers' state. On the host of one that runs, `holdfast explain IDENTITY --data-dir DIR` works however long quorum has been lost.";
    return createVerdict({ headline: "This page is not available now", detail: error.message, nextStep: error.code !== "INVALID_ARGUMENT" && nextStep });
  }
  const sections = [...createSections(response, request, results.outcome), ...createEventSections(kind, results)];
  return [
    error && setKey("error", createElement("p", "failure", `This page is out of date, because it cannot be refreshed (${error.code}).`)),
    sections.filter(Boolean).map((section) => {
      section.classList.toggle("stale", Boolean(error));
      return section;
    }),
  ];
}

// showPage keeps results up to date, and shows them, until signal aborts.
function showPage(pageKind, results, signal) {
  const { kind, option } = pageKind;
  const parameters = readParameters();
  const name = parameters.get(kind);
  const request = { [kind === "search" ? "query" : "name"]: name, offsets: readOffsets(), ...(option && { [option]: parameters.get(option) ?? "" }) };
  const renderPage = () => setChildren("page", createElement("h1", "", name || "Everything", " ", createElement("small", "", kind)), createContent(pageKind, request, results));
  const createHandler = (field) => (result) => {
    results[field] = result;
    renderPage();
  };
  renderPage();
  document.getElementById("page").addEventListener("click", async ({ target }) => {
    if (!target.dataset.action) return;
    const outcome = await runAction(target.dataset.action, name);
    if (!signal.aborted) createHandler("outcome")(outcome);
  }, { signal });
  pollRoute(kind, { intervalMs: descriptionIntervalMs, buildRequest: () => request, signal }, createHandler("description"));
  if (kind === "search") return;
  // Each type has its own request, so that frequent circuits do not displace denials.
  for (const type of ["circuit", "denial"]) {
    pollRoute("events", { intervalMs: eventIntervalMs, buildRequest: () => buildEventRequest(name, type), signal, skipsHiddenTab: true },
      (result) => createHandler(type)({ ...result, response: result.response && selectOwnEvents(kind, name, result.response) }));
  }
  pollRoute("callers", { intervalMs: callerIntervalMs, buildRequest: () => buildCallerRequest(kind, name), signal, skipsHiddenTab: true },
    (result) => createHandler("callers")({ ...result, response: result.response && selectOwnCircuits(kind, name, result.response) }));
}

// startPages calls handleNavigation with the name of the object shown, if any, and a signal that aborts at the next navigation.
export function startPages(handleNavigation) {
  const page = document.getElementById("page");
  const overview = document.getElementById("overview");
  let polling;
  let shown = {};
  // showRoute returns whether the subject has changed. Another page of one of its lists keeps the rest in place.
  function showRoute() {
    polling?.abort();
    polling = new AbortController();
    const parameters = readParameters();
    const pageKind = pageKinds.find(({ kind }) => (kind === "search" ? parameters.has(kind) : parameters.get(kind)));
    const subject = JSON.stringify(pageKinds.map(({ kind }) => parameters.get(kind)));
    const period = JSON.stringify([parameters.get("period"), parameters.get("until")]);
    const isNew = subject !== shown.subject;
    shown = { subject, period, results: isNew ? {} : period === shown.period ? shown.results : { description: shown.results.description } };
    page.hidden = !pageKind;
    overview.hidden = !page.hidden;
    document.body.classList.toggle("has-page", !page.hidden);
    if (pageKind) showPage(pageKind, shown.results, polling.signal);
    // A field that the user has edited keeps its value when the fragment changes its default.
    for (const form of page.querySelectorAll("form")) form.reset();
    handleNavigation(pageKind && parameters.get(pageKind.kind), polling.signal);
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
    location.hash = formatRoute([...new FormData(event.target)].map(([name, value]) => [name, value.trim()]));
  });
  showRoute();
}
