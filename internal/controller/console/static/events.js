// The connections and denials of an identity, a service or a router, in a period that the user chooses.
import { createBadge, createElement, createLink, createName, createNote, createObjectLink, createPanel, createProse, formatCount, formatDuration, formatTime, setKey } from "./dom.js";
import { createListPanel, pageByCursor, readParameters } from "./paging.js";
import { createGap, createInput, createSelect } from "./parts.js";

const eventLimit = 100;
const hourMs = 60 * 60 * 1000;
const defaultPeriod = "day";
const periods = {
  hour: { label: "1 hour", durationMs: hourMs },
  day: { label: "24 hours", durationMs: 24 * hourMs },
  week: { label: "7 days", durationMs: 7 * 24 * hourMs },
  all: { label: "All records", durationMs: 0 },
};

const readPeriodEndMs = () => Date.parse(readParameters().get("until"));

// endsInPast reports whether the shown page of events of type can get no new ones.
export const endsInPast = (type) => readParameters().has(`before.${type}`) || readPeriodEndMs() < Date.now();

const readPeriod = () => (Object.hasOwn(periods, readParameters().get("period")) ? readParameters().get("period") : defaultPeriod);

// buildPeriodFilter leaves a period with no end to the controller's clock.
function buildPeriodFilter(subject) {
  const { durationMs } = periods[readPeriod()];
  const untilMs = readPeriodEndMs();
  return untilMs ? { subject, fromMs: durationMs && untilMs - durationMs, before: { timeMs: untilMs } } : { subject, sinceMs: durationMs };
}

// buildEventRequest continues from the cursor in the parameter before.TYPE, if there is one.
export function buildEventRequest(subject, type) {
  const [timeMs, sequence, ...controller] = readParameters().get(`before.${type}`)?.split(" ") ?? [];
  return { ...buildPeriodFilter(subject), types: [type], limit: eventLimit, ...(timeMs && { before: { timeMs, sequence, controller: controller.join(" ") } }) };
}

// buildCallerRequest also fetches the circuits that span the period, so every kind of page sends it.
export const buildCallerRequest = (kind, name) => ({ filter: buildPeriodFilter(name), after: (kind === "service" && readParameters().get("after")) || "" });

// createPeriodForm keeps the parameters that name the page, and returns every list to its first page.
export function createPeriodForm() {
  const kept = [...readParameters()].filter(([name]) => ["identity", "service", "router"].includes(name));
  const labels = Object.fromEntries(Object.entries(periods).map(([value, { label }]) => [value, label]));
  return setKey("period", createElement("form", "",
    kept.map(([name, value]) => setKey(name, createInput({ type: "hidden", name, value }))),
    createElement("label", "", "Period ", createSelect("period", labels, readPeriod())),
    createElement("label", "", "ending now, or at ", createInput({ type: "datetime-local", name: "until", value: readParameters().get("until") ?? "" })),
    createElement("button", "", "Show")));
}

const byteUnits = ["B", "kB", "MB", "GB", "TB"];

function formatBytes(count) {
  const exponent = Math.min(Math.floor((String(count).length - 1) / 3), byteUnits.length - 1);
  return `${Number((count / 1000 ** exponent).toPrecision(3))} ${byteUnits[exponent]}`;
}

const formatElapsed = (durationMs) => (durationMs < 1000 ? `${durationMs} ms` : durationMs < 60000 ? `${(durationMs / 1000).toFixed(1)} s` : `${formatDuration(durationMs)} min`);

// listGaps says which records of the period a response lacks. No filter hides an event of type dropped, so those may concern other subjects.
export function listGaps({ events = [], gaps, unreachedControllers }, error) {
  const losses = events.filter(({ type }) => type === "dropped").map(({ timeMs, router, count, detail }) =>
    createGap(`${formatTime(timeMs)}${router && `, router ${router}`}: ${detail}${Number(count) > 0 ? ` (${formatCount(count)} events)` : ""}`));
  return [
    error && createGap(`this list is out of date (${error.code})`),
    unreachedControllers.length > 0 && createGap(`the records of ${unreachedControllers.join(", ")} are missing, because this console does not reach them`),
    gaps.map(createGap),
    losses.length > 0 && createElement("details", "gap", createElement("summary", "", "Other events of this time may be missing"), losses),
  ];
}

// selectOwnEvents drops the events that the log matched because an object of another kind has the same name. It matched a name that starts with # by its hash.
export function selectOwnEvents(kind, name, response) {
  // A host is an identity or a router, and so is the actor of an event that has neither field.
  const listFields = ({ identity, router }) => (kind === "service" ? [kind] : identity || router ? [kind, "host"] : ["actor"]);
  const isOwn = (event) => event.type === "dropped" || listFields(event).some((field) => event[field] === name || event[field]?.startsWith("#"));
  return { ...response, events: response.events.filter(isOwn), lastEvent: response.events.at(-1) };
}

// createEventPanel takes a result of pollRoute. It omits the column named by kind, which would repeat the page's name.
function createEventPanel(title, kind, { response, error }, { selectEvents = (events) => events, pageEvents, columns }) {
  if (!response) return createPanel(title, "", createNote(error ? `Not available now (${error.code}).` : "Loading"));
  const events = selectEvents(response.events.filter(({ type }) => type !== "dropped"), response);
  const emptyText = response.laterEvents?.length > 0 ? "The connections of this page are on earlier pages, with their ends." : "None recorded in this period.";
  // An identity is also the subject of the circuits that it hosts, whose callers differ.
  const isRedundant = (heading) => heading.toLowerCase() === kind && kind !== "identity";
  const shown = Object.entries(columns).filter(([heading]) => !isRedundant(heading));
  const rows = events.map((event) => ({ key: event.circuit || `${event.controller} ${event.sequence}`, cells: shown.map(([, createCell]) => createCell(event)) }));
  return createListPanel(title, pageEvents(response, rows.length), shown.map(([heading]) => heading), rows, { emptyText, footer: listGaps(response, error) });
}

const pageByTime = (type) => ({ lastEvent, truncated }, shownCount) =>
  pageByCursor(`before.${type}`, shownCount, truncated && `${lastEvent.timeMs} ${lastEvent.sequence} ${lastEvent.controller}`);

const commonColumns = {
  Time: (event) => createName(formatTime(event.timeMs)),
  Identity: (event) => createObjectLink("identity", event.identity),
  Service: (event) => createObjectLink("service", event.service),
  Router: (event) => createObjectLink("router", event.router),
};

export function createDenialsPanel(kind, result) {
  return createEventPanel("Denials and failed dials", kind, result, {
    pageEvents: pageByTime("denial"),
    columns: {
      ...commonColumns,
      Reason: (event) => createElement("p", "prose", createProse(event.detail || event.errorCode)),
      Diagnosis: ({ identity, service }) => identity && service && createLink({ identity, service }, "Check"),
    },
  });
}

function pageCallers({ events, callerCount, isCountPartial }, shownCount) {
  const paging = pageByCursor("after", shownCount, callerCount > shownCount && events.at(-1).identity);
  return callerCount > shownCount ? { ...paging, note: `${paging.note}: ${isCountPartial ? "at least " : ""}${formatCount(callerCount)} from here on` } : paging;
}

export function createCallersPanel(result) {
  const { Identity, Time, Router } = commonColumns;
  return createEventPanel("Reached by", "service", result, {
    pageEvents: pageCallers,
    columns: { Identity, "Last event": Time, Router, Source: (event) => event.sourceAddress && createName(event.sourceAddress) },
  });
}

// selectCircuits returns one event for each circuit: its end, or else its newest. It omits a circuit whose event an earlier page has.
function selectCircuits(events, { laterEvents = [] }) {
  const byCircuit = Map.groupBy(events, ({ circuit }) => circuit);
  const laterByCircuit = Map.groupBy(laterEvents, ({ circuit }) => circuit);
  const isInPeriod = ({ timeMs }) => !(Number(timeMs) >= readPeriodEndMs());
  return [...byCircuit].flatMap(([circuit, shown]) => {
    const later = (laterByCircuit.get(circuit) ?? []).filter((event) => !shown.some(({ phase }) => phase === event.phase));
    const phases = [...later, ...shown];
    return later.some(isInPeriod) ? [] : [phases.find(({ phase }) => phase === "end") ?? phases[0]];
  });
}

function createOutcomeBadge({ phase, reason }) {
  if (phase === "open") return createBadge("good", "Opened");
  if (phase === "lost") return createBadge("warning", "No end recorded");
  return reason === "CLOSED" ? createBadge("neutral", "Closed") : createBadge("warning", reason);
}

// addSpanningCircuits appends the circuits that have no event in the period to its last page. callers is the result that has them.
function addSpanningCircuits(result, callers) {
  const { response } = result;
  if (!response || response.truncated) return result;
  if (!callers.response) {
    const gap = `connections that were open throughout this period are ${callers.error ? `not available (${callers.error.code})` : "still loading"}`;
    return { ...result, response: { ...response, gaps: [...response.gaps, gap] } };
  }
  const { spanningCircuits, omittedCircuitCount } = callers.response;
  const omission = omittedCircuitCount > 0 ? [`up to ${formatCount(omittedCircuitCount)} more connections were open throughout this period`] : [];
  return { ...result, response: { ...response, events: [...response.events, ...spanningCircuits], gaps: [...response.gaps, ...omission] } };
}

// selectOwnCircuits is selectOwnEvents for a response with callers.
export function selectOwnCircuits(kind, name, response) {
  const { spanningCircuits, spanningCircuitCount } = response;
  const { events } = selectOwnEvents(kind, name, { events: spanningCircuits });
  return { ...response, spanningCircuits: events, omittedCircuitCount: spanningCircuitCount - spanningCircuits.length };
}

export function createCircuitsPanel(kind, result, callers) {
  return createEventPanel("Connections", kind, addSpanningCircuits(result, callers), {
    selectEvents: selectCircuits,
    pageEvents: pageByTime("circuit"),
    columns: {
      ...commonColumns,
      State: createOutcomeBadge,
      Host: (event) => event.host && createName(event.host),
      Source: (event) => event.sourceAddress && createName(event.sourceAddress),
      Duration: (event) => event.durationMs !== undefined && createName(formatElapsed(Number(event.durationMs))),
      "Sent / received": (event) => event.phase === "end" && createName(`${formatBytes(event.sentBytes ?? 0)} / ${formatBytes(event.receivedBytes ?? 0)}`),
    },
  });
}
