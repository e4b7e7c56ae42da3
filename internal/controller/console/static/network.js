// The router map, and the lists of faulty routers and services.
import { createElement, createName, createNote, createObjectLink, createObjectLinks, createPanel, createProse, createSVG, formatCount, formatQuantity, formatRoute, formatTime, setChildren, setKey, sumBy } from "./dom.js";
import { createListPanel, pageByOffset } from "./paging.js";
import { createStateBadge, selectRouterStyle, serviceStyles } from "./states.js";

const layout = { halfWidth: 660, fullWidth: 1360, minRegionWidth: 205, gap: 12, padding: 12, transitPitch: 17, lanePitch: 22, maxLinkCount: 6, barHeight: 10 };

const countEdges = (region) => region.onlineEdgeCount + region.degradedEdgeCount + region.offlineEdgeCount;
const describeLinks = (subject) => `${subject.upLinkCount} of ${subject.linkCount}`;

const formatRoundTrip = (roundTripUs) => (roundTripUs / 1000).toFixed(roundTripUs < 10000 ? 1 : 0);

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
  // A nested svg element clips a long name.
  return createSVG("svg", { x, y, width, height },
    createSVG("rect", { class: "region", x: 0.5, y: 0.5, width: width - 1, height: height - 1, rx: 8 }),
    createLabel("name", 22, region.name || "no region"),
    createLabel("", 42, `${transits.length} transit${offlineTransitCount ? `, ${offlineTransitCount} offline` : ""}`), transits,
    createLabel("", height - 46, `${formatCount(countEdges(region))} edge · ${formatQuantity(region.deviceCount, "device")}`),
    createEdgeBar(region, height - 39, width - 2 * layout.padding),
    countEdges(region) > 0 && createLabel(region.offlineEdgeCount > 0 ? "critical" : faults && "warning", height - 12, faults || "all online"));
}

// selectLinks keeps all of a small mesh, and of a larger one the most faulty links, then the slowest.
// Each gets the lowest lane in which it overlaps no other.
function selectLinks(links) {
  const computeUpFraction = (link) => link.upLinkCount / link.linkCount;
  const selected = links.length <= layout.maxLinkCount ? links
    : links.toSorted((a, b) => computeUpFraction(a) - computeUpFraction(b) || b.maxRoundTripUs - a.maxRoundTripUs).slice(0, layout.maxLinkCount);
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
    const roundTrip = link.upLinkCount > 0 ? ` · ${formatRoundTrips(link)}` : "";
    return [
      createSVG("path", { class: `link ${severity}`, d: `M${left},${y}v${10 - rise}q0,-10 10,-10H${right - 10}q10,0 10,10V${y}` }),
      createSVG("text", { class: "link-label", x: (left + right) / 2, y: y - rise - 5, "text-anchor": "middle" }, `${describeLinks(link)} links${roundTrip}`),
    ];
  });
  const totalWidth = pitch * regions.length - layout.gap;
  const map = createSVG("svg", { class: isFullWidth ? "full-width" : "", viewBox: `0 0 ${totalWidth} ${y + height}`, role: "group", "aria-label": "Routers by region" },
    arcs, regions.map((region, index) => createRegion(region, { x: index * pitch, y, width, height, transitsPerRow })));
  map.style.minWidth = `${totalWidth * 0.8}px`;
  return map;
}

const createSlowestLink = ({ from, to, roundTripUs }) => setKey("slowest-link", createElement("p", "",
  `The slowest link has a round trip of ${formatRoundTrip(roundTripUs)} ms, between `, createObjectLink("router", from), " and ", createObjectLink("router", to), "."));

function createFaultyRouters({ faultyRouters, faultyRouterCount }) {
  const paging = pageByOffset("faultyRouters", faultyRouters.length, faultyRouterCount);
  return createListPanel("Faulty routers", paging, ["Router", "State", "Affects", "Role", "Transit links up", "Last seen"], faultyRouters.map((router) => ({
    key: router.name,
    cells: [
      createObjectLink("router", router.name), createStateBadge(selectRouterStyle(router)), formatQuantity(router.affectedDeviceCount, "device"),
      [router.transit ? "transit" : "edge", router.region && [", ", createName(router.region)]], describeLinks(router), formatTime(router.lastSeenMs),
    ],
  })));
}

function createOfflineServices({ offlineServices, offlineServiceCount }) {
  const paging = pageByOffset("offlineServices", offlineServices.length, offlineServiceCount);
  return createListPanel("Offline services", paging, ["Service", "State", "Hosts"], offlineServices.map(({ name, hosts, hostCount }) => ({
    key: name,
    cells: [
      createObjectLink("service", name), createStateBadge(serviceStyles.SERVICE_STATE_OFFLINE),
      [hosts.map(({ detail }) => createElement("p", "prose", createProse(detail))), hostCount > hosts.length && createNote(`Its page has ${formatCount(hostCount - hosts.length)} more.`)],
    ],
  })));
}

function createUnusedList(kind, condition, list, names, totalCount) {
  return totalCount > 0 && createElement("details", "",
    createElement("summary", "", `${formatQuantity(totalCount, kind)} ${condition}`),
    createElement("p", "", createObjectLinks(kind, names)), pageByOffset(list, names.length, totalCount).links);
}

export function renderNetwork(network) {
  const { routerCount } = network.connectivity;
  const links = selectLinks(network.links);
  const omission = links.length < network.links.length ? ` · the ${links.length} worst of ${network.links.length} region pairs drawn` : "";
  setChildren("map-note", `${formatQuantity(routerCount, "router")}, as ${network.controller} sees them${omission}`);
  setChildren("map", routerCount > 0 ? createMap(network.regions, links) : createNote("No router has enrolled."),
    network.slowestLink && createSlowestLink(network.slowestLink));
  setChildren("faults", network.faultyRouterCount > 0 && createFaultyRouters(network), network.offlineServiceCount > 0 && createOfflineServices(network));
  setChildren("unused", network.unhostedServiceCount + network.unenrolledRouterCount > 0 && createPanel("Not in use yet", "no outage",
    createUnusedList("service", "never hosted", "unhostedServices", network.unhostedServices, network.unhostedServiceCount),
    createUnusedList("router", "not enrolled", "unenrolledRouters", network.unenrolledRouters, network.unenrolledRouterCount)));
}
