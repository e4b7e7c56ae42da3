// Shows the overview, or the page of the object that the URL's fragment names.
import { createElement, createNote, formatRoute, setChildren, setKey } from "./dom.js";
import { createCircuitsPanel, createDenialsPanel, eventLimit } from "./events.js";
import { createIdentitySections } from "./identity.js";
import { createVerdict } from "./parts.js";
import { pollRoute } from "./request.js";
import { createRouterSections } from "./router.js";
import { createServiceSections } from "./service.js";

// Each kind is a parameter of the fragment and a data route. The first that the fragment has selects the page.
const pageKinds = [
  { kind: "identity", option: "service", createSections: createIdentitySections },
  { kind: "router", option: "after", createSections: createRouterSections },
  { kind: "service", createSections: createServiceSections },
];
const descriptionIntervalMs = 2000;
// A request for events reads the controllers' disks.
const eventIntervalMs = 5000;

function createContent({ kind, createSections }, request, { description, circuit, denial }) {
  const { response, error } = description;
  if (error?.code === "NOT_FOUND") {
    return createVerdict("neutral", `No ${kind} has this name`, { nextStep: "Check the spelling. The search finds a name by any part of it." });
  }
  if (!response && !error) return createNote("Loading");
  if (!response) {
    const nextStep = "The overview shows the controllers' state. On the host of one that runs, `holdfast explain --data-dir DIR` works however long quorum has been lost.";
    return createVerdict("neutral", "This page is not available now", { detail: error.message, nextStep });
  }
  const sections = [...createSections(response, request, denial.response?.events ?? []), createDenialsPanel(kind, denial), createCircuitsPanel(kind, circuit)];
  return [
    error && setKey("error", createElement("p", "failure", `This page is out of date, because it cannot be refreshed (${error.code}).`)),
    sections.filter(Boolean).map((section) => {
      section.classList.toggle("stale", Boolean(error));
      return section;
    }),
  ];
}

function showPage(pageKind, parameters, signal) {
  const { kind, option } = pageKind;
  const name = parameters.get(kind);
  const request = { name, ...(option && { [option]: parameters.get(option) ?? "" }) };
  const results = { description: {}, circuit: {}, denial: {} };
  const renderPage = () => setChildren("page", createElement("h1", "", name, " ", createElement("small", "", kind)), createContent(pageKind, request, results));
  const createHandler = (field) => (result) => {
    results[field] = result;
    renderPage();
  };
  renderPage();
  pollRoute(kind, { intervalMs: descriptionIntervalMs, buildRequest: () => request, signal }, createHandler("description"));
  // Each type has its own request, so that frequent circuits do not displace denials.
  for (const type of ["circuit", "denial"]) {
    pollRoute("events", { intervalMs: eventIntervalMs, buildRequest: () => ({ types: [type], subject: name, limit: eventLimit }), signal, skipsHiddenTab: true }, createHandler(type));
  }
}

// startPages calls handleNavigation with the name of the object shown, or undefined for the overview.
export function startPages(handleNavigation) {
  const page = document.getElementById("page");
  const overview = document.getElementById("overview");
  let polling;
  function showRoute() {
    polling?.abort();
    polling = new AbortController();
    const parameters = new URLSearchParams(location.hash.slice(1));
    const pageKind = pageKinds.find(({ kind }) => parameters.get(kind));
    page.hidden = !pageKind;
    overview.hidden = !page.hidden;
    document.body.classList.toggle("has-page", !page.hidden);
    if (pageKind) showPage(pageKind, parameters, polling.signal);
    handleNavigation(pageKind && parameters.get(pageKind.kind));
  }
  window.addEventListener("hashchange", () => {
    showRoute();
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
