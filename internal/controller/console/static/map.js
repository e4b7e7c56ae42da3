// The map of regions, their routers and the links between them.
import { createElement, createName, createSVG, formatCount, formatQuantity, formatRoundTrip, formatRoute, setAttributes, sumBy } from "./dom.js";
import { selectRouterStyle } from "./states.js";

const layout = { halfWidth: 660, fullWidth: 1360, minRegionWidth: 205, gap: 12, padding: 12, transitPitch: 17, lanePitch: 22, maxArcCount: 6, maxColumnCount: 6, barHeight: 10 };

const formatRegion = ({ name }) => name || "no region";
// The controller merges the smallest of many regions under this name.
const isRegion = ({ name }) => name && name !== "other regions";
const selectLinkSeverity = (link) => (link.upLinkCount === link.linkCount ? "good" : link.upLinkCount > 0 ? "warning" : "critical");
const countEdges = (region) => region.onlineEdgeCount + region.degradedEdgeCount + region.offlineEdgeCount;
export const describeLinks = (subject) => `${subject.upLinkCount} of ${subject.linkCount}`;

// formatRoundTrips gives the range of a RegionLink. A controller of an earlier release reports only the least.
function formatRoundTrips({ roundTripUs, maxRoundTripUs }) {
  if (!maxRoundTripUs) return `≥ ${formatRoundTrip(roundTripUs)} ms`;
  return `${[...new Set([roundTripUs, maxRoundTripUs].map(formatRoundTrip))].join("–")} ms`;
}

// createEdgeBar keeps a single faulty router visible among thousands.
function createEdgeBar(region, y, width) {
  const segments = [["good", region.onlineEdgeCount], ["warning", region.degradedEdgeCount], ["critical", region.offlineEdgeCount]]
    .filter(([, count]) => count > 0).map(([severity, count]) => ({ severity, weight: Math.max(count / countEdges(region), 0.03) }));
  const scale = width / sumBy(segments, ({ weight }) => weight);
  let x = layout.padding;
  return segments.map(({ severity, weight }) => {
    const segment = createSVG("rect", { class: `mark ${severity}`, x, y, width: weight * scale - 1, height: layout.barHeight, rx: 2 });
    x += weight * scale;
    return segment;
  });
}

function createRegion(region, { x, y, width, height, transitsPerRow }) {
  const createLabel = (className, top, text) => createSVG("text", { class: className, x: layout.padding, y: top }, text);
  const transits = region.transitRouters.map((router, index) => createSVG("a", { href: formatRoute({ router: router.name }) }, createSVG("circle", {
    class: `mark ${selectRouterStyle(router).severity}${router.draining ? " draining" : ""}`, r: 6,
    cx: layout.padding + 6 + (index % transitsPerRow) * layout.transitPitch, cy: 56 + Math.floor(index / transitsPerRow) * layout.transitPitch,
  }, createSVG("title", {}, `${router.name}: ${selectRouterStyle(router).label}${router.draining ? ", draining" : ""}, ${describeLinks(router)} transit links up`))));
  const offlineTransitCount = region.transitRouters.filter(({ health }) => health === "ROUTER_HEALTH_OFFLINE").length;
  const faults = [[region.offlineEdgeCount, "offline"], [region.degradedEdgeCount, "degraded"]]
    .filter(([count]) => count > 0).map(([count, label]) => `${formatCount(count)} ${label}`).join(", ");
  const name = createLabel("name", 22, formatRegion(region));
  // A nested svg element clips a long name.
  return createSVG("svg", { x, y, width, height },
    createSVG("rect", { class: "region", x: 0.5, y: 0.5, width: width - 1, height: height - 1, rx: 8 }),
    isRegion(region) ? createSVG("a", { href: formatRoute({ "what-if": "", region: region.name }) }, createSVG("title", {}, "What would its loss do?"), name) : name,
    createLabel("", 42, `${transits.length} transit${offlineTransitCount ? `, ${offlineTransitCount} offline` : ""}`), transits,
    createLabel("", height - 62, formatQuantity(region.circuitCount, "open circuit")),
    createLabel("", height - 46, `${formatCount(countEdges(region))} edge · ${formatQuantity(region.deviceCount, "device")}`),
    createEdgeBar(region, height - 39, width - 2 * layout.padding),
    countEdges(region) > 0 && createLabel(region.offlineEdgeCount > 0 ? "critical" : faults && "warning", height - 12, faults || "all online"));
}

// assignLanes gives each link the lowest lane in which it overlaps no other.
function assignLanes(links) {
  const placed = [];
  for (const link of links.toSorted((a, b) => a.to - a.from - (b.to - b.from))) {
    const overlapping = placed.filter((other) => other.from < link.to && link.from < other.to);
    placed.push({ ...link, lane: Math.max(0, ...overlapping.map(({ lane }) => lane)) + 1 });
  }
  return placed;
}

function createCards(regions, links) {
  const rowCount = Math.ceil(regions.length / layout.maxColumnCount);
  const columnCount = Math.ceil(regions.length / rowCount);
  const isFullWidth = columnCount * layout.minRegionWidth > layout.halfWidth;
  const pitch = Math.max(((isFullWidth ? layout.fullWidth : layout.halfWidth) + layout.gap) / columnCount, layout.minRegionWidth + layout.gap);
  const width = pitch - layout.gap;
  const transitsPerRow = Math.floor((width - 2 * layout.padding) / layout.transitPitch);
  const height = 130 + layout.transitPitch * Math.ceil(Math.max(1, ...regions.map((region) => region.transitRouters.length)) / transitsPerRow);
  const y = Math.max(0, ...links.map(({ lane }) => lane * layout.lanePitch + 18));
  const arcs = links.flatMap((link) => {
    const inset = (width * 0.3) / link.lane;
    const [left, right, rise] = [link.from * pitch + width / 2 + inset, link.to * pitch + width / 2 - inset, link.lane * layout.lanePitch];
    const roundTrip = link.upLinkCount > 0 ? ` · ${formatRoundTrips(link)}` : "";
    return [
      createSVG("path", { class: `link ${selectLinkSeverity(link)}`, d: `M${left},${y}v${10 - rise}q0,-10 10,-10H${right - 10}q10,0 10,10V${y}` }),
      createSVG("text", { class: "link-label", x: (left + right) / 2, y: y - rise - 5, "text-anchor": "middle" }, `${describeLinks(link)} links${roundTrip}`),
    ];
  });
  const totalWidth = pitch * columnCount - layout.gap;
  const map = createSVG("svg", { class: isFullWidth ? "full-width" : "", viewBox: `0 0 ${totalWidth} ${y + rowCount * (height + layout.gap) - layout.gap}`, role: "group", "aria-label": "Routers by region" },
    arcs, regions.map((region, index) => createRegion(region, {
      x: (index % columnCount) * pitch, y: y + Math.floor(index / columnCount) * (height + layout.gap), width, height, transitsPerRow,
    })));
  map.style.minWidth = `${totalWidth * 0.8}px`;
  return map;
}

// createMatrix has a row and a column for each region, and their links where they cross.
function createMatrix(regions, links) {
  function createCell(row, column) {
    const link = links.find(({ from, to }) => from === Math.min(row, column) && to === Math.max(row, column));
    return createElement("td", link ? selectLinkSeverity(link) : "",
      link && [createElement("b", "", link.upLinkCount > 0 ? formatRoundTrips(link) : "down"), createElement("div", "", `${describeLinks(link)} up`)]);
  }
  const createHeading = (scope, region) => setAttributes(createElement("th", "", createName(formatRegion(region))), { scope });
  return createElement("table", "matrix",
    createElement("thead", "", createElement("tr", "", createElement("th", "", "Links"), regions.map((region) => createHeading("col", region)))),
    createElement("tbody", "", regions.map((region, row) => createElement("tr", "", createHeading("row", region), regions.map((_, column) => createCell(row, column))))));
}

// createMap draws a few links as arcs, and more as a matrix.
export function createMap(regions, links) {
  const hasArcs = links.length <= layout.maxArcCount && regions.length <= layout.maxColumnCount;
  return hasArcs ? createCards(regions, assignLanes(links)) : [createCards(regions, []), createMatrix(regions, links)];
}
