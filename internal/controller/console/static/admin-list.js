// The list of services or of policies, with its filter.
import { formatKind } from "./admin-kinds.js";
import { createButton, session } from "./admin-session.js";
import { createElement, createLink, createNote, formatRoute, setAttributes, setChildren } from "./dom.js";
import { createListPanel, pageByOffset, readOffsets, readParameters } from "./paging.js";
import { createInput } from "./parts.js";
import { pollRoute } from "./request.js";

// Each refresh scans every object of the kind.
const refreshIntervalMs = 5000;

export const createAddLink = ({ noun }) => session.mayEdit && setAttributes(createLink({ kind: noun, new: "" }, `Add a ${noun}`), { class: "primary" });

function createToolbar(kind) {
  const input = createInput({ id: "filter", type: "search", maxlength: 256, "aria-label": "Filter", placeholder: kind.filterHint, autocomplete: "off", spellcheck: false });
  const form = createElement("form", "", input, createButton("", "Filter"));
  form.addEventListener("submit", (event) => {
    event.preventDefault();
    location.hash = formatRoute({ kind: kind.noun, query: input.value.trim() });
  });
  return createElement("div", "toolbar", createElement("h1", "", kind.title), createAddLink(kind), form);
}

function createResults(kind, query, { response, error }) {
  const rows = response ? kind.createRows(response) : [];
  const emptyText = query ? `Nothing matches “${query}”.` : "None.";
  return [
    error && createElement("p", "failure", `The list cannot be ${response ? "refreshed" : "loaded"} (${error.code}): ${error.message}`),
    response && createListPanel(query ? "Matches" : `All ${kind.title.toLowerCase()}`, pageByOffset("objects", rows.length, response.matchCount), kind.headings, rows, { emptyText }),
  ];
}

export function showList(kind, signal) {
  const page = document.getElementById("page");
  if (!page.hasChildNodes()) page.append(createToolbar(kind), createNote(kind.introduction), setAttributes(createElement("div", "", createNote("Loading")), { id: "objects" }));
  const query = readParameters().get("query") ?? "";
  document.getElementById("filter").value = query;
  const request = { kind: formatKind(kind), query, offsets: readOffsets() };
  pollRoute("objects", { intervalMs: refreshIntervalMs, buildRequest: () => request, signal, skipsHiddenTab: true },
    (result) => setChildren("objects", createResults(kind, query, result)));
}
