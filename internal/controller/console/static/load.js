// Ranks links by round trip and circuits, and services by connects and failures.
import { createBadge, createElement, createName, createNote, createObjectLink, formatCount, formatRoundTrip, setKey } from "./dom.js";
import { listGaps } from "./events.js";
import { createListPanel, createPageLink, readParameters, selectPage } from "./paging.js";
import { createGap, createSelect, createShare } from "./parts.js";

// Both requests read the access log of the whole period.
const intervalMs = 30000;
const maxDenialCount = 10000;
const periodLabels = { 1: "1 minute", 10: "10 minutes", 60: "1 hour" };
const denialCodes = ["PERMISSION_DENIED", "UNAUTHENTICATED"];

const parseMinutes = (text) => (Object.hasOwn(periodLabels, text) ? text : "1");

// countFailures keeps only the counts of a response with events of type denial.
function countFailures({ events, truncated }) {
  const byService = new Map();
  for (const { service, errorCode } of events.filter(({ service }) => service)) {
    if (!byService.has(service)) byService.set(service, { failedCount: 0, deniedCount: 0 });
    byService.get(service)[denialCodes.includes(errorCode) ? "deniedCount" : "failedCount"]++;
  }
  return { byService, truncated };
}

export function listLoadPolls(route, minutes) {
  const sinceMs = parseMinutes(minutes) * 60000;
  const options = { intervalMs, isComplete: true, skipsHiddenTab: true };
  return [
    { ...options, field: "description", route, buildRequest: () => ({ sinceMs }) },
    // Several controllers may record one failed dial. The request for events removes those duplicates.
    { ...options, field: "failures", route: "events", buildRequest: () => ({ sinceMs, types: ["denial"], limit: maxDenialCount }), selectResponse: countFailures },
  ];
}

// createRankedPanel sorts items by the measure that the parameter rank.LIST names, or by the first. A measure has a heading,
// readValue and optionally createText. Equal items keep their order.
function createRankedPanel(title, list, items, { nameHeading, createNameCell, measures, footer }) {
  const parameter = `rank.${list}`;
  const ranked = Object.hasOwn(measures, readParameters().get(parameter)) ? readParameters().get(parameter) : Object.keys(measures)[0];
  const { readValue } = measures[ranked];
  const sorted = items.toSorted((a, b) => readValue(b) - readValue(a));
  const [shown, paging] = selectPage(list, sorted);
  const choices = Object.entries(measures).map(([key, { heading }]) =>
    (key === ranked ? createElement("b", "", heading) : createPageLink(heading, { [parameter]: key, [`offset.${list}`]: 0 })));
  const createMeasureCell = (item, key, measure) => createElement("span", "short-name",
    key === ranked && createShare("series-1", Math.max(readValue(item), 0), readValue(sorted[0])), measure.createText?.(item) ?? formatCount(measure.readValue(item)));
  const rows = shown.map((item) => ({ key: item.name, cells: [createNameCell(item), ...Object.entries(measures).map(([key, measure]) => createMeasureCell(item, key, measure))] }));
  return createListPanel(title, { ...paging, key: `${ranked} ${paging.key}` }, [nameHeading, ...Object.values(measures).map(({ heading }) => heading)], rows,
    { header: setKey("rank", createElement("p", "ranks", createElement("span", "muted", "Rank by"), choices)), footer });
}

function createRoundTrip({ up, isDirect, roundTripUs }) {
  if (isDirect) return createBadge("neutral", "Direct, not measured");
  return up ? createName(`${formatRoundTrip(roundTripUs)} ms`) : createBadge("critical", "Down");
}

function createLinksPanel({ links }) {
  return createRankedPanel("Links", "links", links.map(({ link, ...load }) => ({ ...link, ...load })), {
    nameHeading: "Between",
    createNameCell: ({ from, to }) => [createObjectLink("router", from), " and ", createObjectLink("router", to)],
    measures: {
      latency: { heading: "Round trip", readValue: ({ up, roundTripUs }) => (up ? roundTripUs : -1), createText: createRoundTrip },
      circuits: { heading: "Open circuits", readValue: ({ circuitCount }) => circuitCount },
    },
  });
}

function createServicesPanel({ services }, { response, error } = {}) {
  const byName = new Map(services.map((load) => [load.name, load]));
  for (const [name, counts] of response?.byService ?? []) byName.set(name, { name, ...byName.get(name), ...counts });
  const countField = (heading, field, isKnown = true) => ({ heading, readValue: (load) => load[field] ?? 0, ...(!isKnown && { createText: () => "–" }) });
  return createRankedPanel("Services", "services", [...byName.values()], {
    nameHeading: "Service",
    createNameCell: ({ name }) => createObjectLink("service", name),
    measures: {
      connects: countField("Connects", "connectCount"), failed: countField("Failed dials", "failedCount", Boolean(response)),
      denied: countField("Denials", "deniedCount", Boolean(response)), aborted: countField("Aborted circuits", "abortedCount"), circuits: countField("Open circuits", "circuitCount"),
    },
    footer: [
      error && createGap(`failed dials and denials cannot be refreshed (${error.code})`),
      response?.truncated && createGap(`failed dials and denials count only the newest ${formatCount(maxDenialCount)}`),
    ],
  });
}

export function createLoadSections(load, { name }, { failures }) {
  return [
    setKey("gaps", createElement("div", "", listGaps(load))),
    createLinksPanel(load),
    createElement("form", "", createElement("label", "", "Connects and failures of the last ", createSelect("load", periodLabels, parseMinutes(name))), createElement("button", "", "Show")),
    createServicesPanel(load, failures),
    createNote("A device's retries of a failed dial count once in 10 seconds at each controller. An aborted circuit is one that the network ended, not its device or its host."),
  ];
}
