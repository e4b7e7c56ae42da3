// The router map, and the lists of faulty routers and services.
import { createBadge, createElement, createSVG, createTable, formatCount, formatQuantity, setChildren, setText, sumBy } from "./dom.js";

const healthStyles = {
  ROUTER_HEALTH_ONLINE: { severity: "good", label: "Online" },
  ROUTER_HEALTH_DEGRADED: { severity: "warning", label: "Degraded" },
  ROUTER_HEALTH_OFFLINE: { severity: "critical", label: "Offline" },
};
const layout = { halfWidth: 660, fullWidth: 1360, minRegionWidth: 205, gap: 12, padding: 12, transitPitch: 17, lanePitch: 22, maxLinkCount: 6, barHeight: 10 };

const countEdges = (region) => region.onlineEdgeCount + region.degradedEdgeCount + region.offlineEdgeCount;
const describeLinks = (subject) => `${subject.upLinkCount} of ${subject.linkCount}`;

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
  const transits = region.transitRouters.map((router, index) => createSVG("circle", {
    class: `mark ${healthStyles[router.health].severity}${router.draining ? " draining" : ""}`, r: 6,
    cx: layout.padding + 6 + (index % transitsPerRow) * layout.transitPitch, cy: 56 + Math.floor(index / transitsPerRow) * layout.transitPitch,
  }, createSVG("title", {}, `${router.name}: ${healthStyles[router.health].label}${router.draining ? ", draining" : ""}, ${describeLinks(router)} transit links up`)));
  const offlineTransitCount = region.transitRouters.filter(({ health }) => health === "ROUTER_HEALTH_OFFLINE").length;
  const faults = [[region.offlineEdgeCount, "offline"], [region.degradedEdgeCount, "degraded"]]
    .filter(([count]) => count > 0).map(([count, label]) => `${formatCount(count)} ${label}`).join(", ");
  // A nested svg element clips a long name.
  return createSVG("svg", { x, y, width, height },
    createSVG("rect", { class: "region", x: 0.5, y: 0.5, width: width - 1, height: height - 1, rx: 8 }),
    createLabel("name", 22, region.name || "no region"),
    createLabel("", 42, `${transits.length} transit${offlineTransitCount ? `, ${offlineTransitCount} offline` : ""}`), transits,
    createLabel("", height - 46, `${formatCount(countEdges(region))} edge · ${formatQuantity(region.deviceCount, "device")}`),
    createEdgeBar(region, height - 39, width - 2 * layout.padding),
    countEdges(region) > 0 && createLabel(region.offlineEdgeCount > 0 ? "critical" : faults && "warning", height - 12, faults || "all online"));
}

// selectLinks keeps all of a small mesh, and the worst faulty links of a larger one.
// Each gets the lowest lane in which it overlaps no other.
function selectLinks(links) {
  const computeUpFraction = (link) => link.upLinkCount / link.linkCount;
  const selected = links.length <= layout.maxLinkCount ? links
    : links.filter((link) => computeUpFraction(link) < 1).sort((a, b) => computeUpFraction(a) - computeUpFraction(b)).slice(0, layout.maxLinkCount);
  const placed = [];
  for (const link of selected.toSorted((a, b) => a.to - a.from - (b.to - b.from))) {
    const overlapping = placed.filter((other) => other.from < link.to && link.from < other.to);
    placed.push({ ...link, lane: Math.max(0, ...overlapping.map(({ lane }) => lane)) + 1 });
  }
  return placed;
}

function createMap(regions, links) {
  const isFullWidth = regions.length * layout.minRegionWidth > layout.halfWidth;
  const pitch = Math.max(((isFullWidth ? layout.fullWidth : layout.halfWidth) + layout.gap) / regions.length, layout.minRegionWidth + layout.gap);
  const width = pitch - layout.gap;
  const transitsPerRow = Math.floor((width - 2 * layout.padding) / layout.transitPitch);
  const height = 114 + layout.transitPitch * Math.ceil(Math.max(1, ...regions.map((region) => region.transitRouters.length)) / transitsPerRow);
  const y = Math.max(0, ...links.map(({ lane }) => lane * layout.lanePitch + 18));
  const arcs = links.flatMap((link) => {
    const inset = (width * 0.3) / link.lane;
    const [left, right, rise] = [link.from * pitch + width / 2 + inset, link.to * pitch + width / 2 - inset, link.lane * layout.lanePitch];
    const severity = link.upLinkCount === link.linkCount ? "good" : link.upLinkCount > 0 ? "warning" : "critical";
    const roundTrip = link.upLinkCount > 0 ? ` · ${(link.roundTripUs / 1000).toFixed(1)} ms` : "";
    return [
      createSVG("path", { class: `link ${severity}`, d: `M${left},${y}v${10 - rise}q0,-10 10,-10H${right - 10}q10,0 10,10V${y}` }),
      createSVG("text", { class: "link-label", x: (left + right) / 2, y: y - rise - 5, "text-anchor": "middle" }, `${describeLinks(link)} links${roundTrip}`),
    ];
  });
  const totalWidth = pitch * regions.length - layout.gap;
  const map = createSVG("svg", { class: isFullWidth ? "full-width" : "", viewBox: `0 0 ${totalWidth} ${y + height}`, role: "img", "aria-label": "Routers by region" },
    arcs, regions.map((region, index) => createRegion(region, { x: index * pitch, y, width, height, transitsPerRow })));
  map.style.minWidth = `${totalWidth * 0.8}px`;
  return map;
}

function renderList(id, headings, rows, count, totalCount, emptyText) {
  setText(`${id}-note`, `${formatCount(count)} of ${formatCount(totalCount)}${count > rows.length ? `, first ${rows.length} shown` : ""}`);
  setChildren(id, rows.length > 0 ? createTable(headings, rows) : createElement("p", "muted", emptyText));
}

function createFaultLink(id, count, noun, fault) {
  return count > 0 && Object.assign(createElement("a", "badge warning", `${formatQuantity(count, noun)} ${fault}`), { href: `#${id}-panel` });
}

export function renderNetwork(network) {
  const routerCount = sumBy(network.regions, (region) => countEdges(region) + region.transitRouters.length);
  const links = selectLinks(network.links);
  const omission = links.length < network.links.length ? ` · ${links.length} faulty of ${network.links.length} region pairs drawn` : "";
  setText("map-note", `${formatQuantity(routerCount, "router")}, as ${network.controller} sees them${omission}`);
  setChildren("faults",
    createFaultLink("services", network.offlineServiceCount, "service", "with no live terminator"),
    createFaultLink("routers", network.faultyRouterCount, "router", "offline or degraded"));
  setChildren("map", routerCount > 0 ? createMap(network.regions, links) : createElement("p", "muted", "No router is configured."));
  renderList("services", ["Service", "State", "Terminators"], network.offlineServices.map(({ name, terminatorCount }) => [
    createElement("b", "", name),
    terminatorCount > 0 ? createBadge("critical", "Offline") : createBadge("neutral", "Not hosted"),
    terminatorCount > 0 ? `${terminatorCount} offline or disabled` : "none",
  ]), network.offlineServiceCount, network.serviceCount, "None.");
  renderList("routers", ["Router", "Role", "Region", "State", "Transit links up"], network.faultyRouters.map((router) => [
    createElement("b", "", router.name), router.transit ? "transit" : "edge", router.region,
    createBadge(healthStyles[router.health].severity, healthStyles[router.health].label), describeLinks(router),
  ]), network.faultyRouterCount, routerCount, "None.");
}

export function renderNetworkFailure(error) {
  for (const id of ["map-note", "services-note", "routers-note"]) setText(id, `not current: ${error.code}`);
}
