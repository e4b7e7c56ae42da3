// The recent connections and denials of an identity, a service or a router.
import { createBadge, createElement, createLink, createName, createNote, createObjectLink, createPanel, createProse, createTable, formatDuration, formatTime } from "./dom.js";

export const eventLimit = 30;

const byteUnits = ["B", "kB", "MB", "GB", "TB"];

function formatBytes(count) {
  const exponent = Math.min(Math.floor((String(count).length - 1) / 3), byteUnits.length - 1);
  return `${Number((count / 1000 ** exponent).toPrecision(3))} ${byteUnits[exponent]}`;
}

const formatElapsed = (durationMs) => (durationMs < 1000 ? `${durationMs} ms` : durationMs < 60000 ? `${(durationMs / 1000).toFixed(1)} s` : `${formatDuration(durationMs)} min`);

// createEventPanel takes a result of pollRoute. It omits the column named by kind, which would repeat the page's name.
function createEventPanel(title, kind, { response, error }, selectEvents, columns) {
  if (!response) return createPanel(title, "", createNote(error ? `Not available now (${error.code}).` : "Loading"));
  const events = selectEvents(response.events);
  // An identity is also the subject of the circuits that it hosts, whose callers differ.
  const isRedundant = (heading) => heading.toLowerCase() === kind && kind !== "identity";
  const shown = Object.entries(columns).filter(([heading]) => !isRedundant(heading));
  const rows = events.map((event) => ({ key: event.circuit || `${event.controller} ${event.sequence}`, cells: shown.map(([, createCell]) => createCell(event)) }));
  const unreached = response.unreachedControllers;
  const note = error ? `out of date (${error.code})` : unreached.length > 0 && `without the records of ${unreached.join(", ")}`;
  return createPanel(title, note, rows.length > 0 ? createElement("div", "scroll list", createTable(shown.map(([heading]) => heading), rows)) : createNote("None recorded."));
}

const commonColumns = {
  Time: (event) => createName(formatTime(event.timeMs)),
  Identity: (event) => createObjectLink("identity", event.identity),
  Service: (event) => createObjectLink("service", event.service),
  Router: (event) => createObjectLink("router", event.router),
};

export function createDenialsPanel(kind, result) {
  return createEventPanel("Recent denials", kind, result, (events) => events, {
    ...commonColumns,
    Reason: (event) => createElement("p", "prose", createProse(event.detail || event.errorCode)),
    Diagnosis: ({ identity, service }) => identity && service && createLink({ identity, service }, "Check"),
  });
}

// selectCircuits returns one event for each circuit: its end, if there is one.
function selectCircuits(events) {
  return [...Map.groupBy(events, ({ circuit }) => circuit).values()].map((phases) => phases.find(({ phase }) => phase === "end") ?? phases[0]);
}

function createOutcomeBadge({ phase, reason }) {
  if (phase !== "end") return createBadge("good", "Opened");
  return reason === "CLOSED" ? createBadge("neutral", "Closed") : createBadge("warning", reason);
}

export function createCircuitsPanel(kind, result) {
  return createEventPanel("Recent connections", kind, result, selectCircuits, {
    ...commonColumns,
    State: createOutcomeBadge,
    Host: (event) => event.host && createName(event.host),
    Source: (event) => event.sourceAddress && createName(event.sourceAddress),
    Duration: (event) => event.durationMs !== undefined && createName(formatElapsed(Number(event.durationMs))),
    "Sent / received": (event) => event.phase === "end" && createName(`${formatBytes(event.sentBytes ?? 0)} / ${formatBytes(event.receivedBytes ?? 0)}`),
  });
}
