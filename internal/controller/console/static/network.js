// The overview's routers, and its lists of what is faulty or avoided.
import { createBadge, createElement, createLink, createName, createNote, createObjectLink, createObjectLinks, createPanel, createProse, formatCount, formatDuration, formatQuantity, formatRoundTrip, formatTime, setChildren, setKey } from "./dom.js";
import { createMap, describeLinks } from "./map.js";
import { createListPanel, pageByOffset } from "./paging.js";
import { createStateBadge, selectRouterStyle, serviceStyles } from "./states.js";

const createSlowestLink = ({ from, to, roundTripUs }) => setKey("slowest-link", createElement("p", "",
  `The slowest link has a round trip of ${formatRoundTrip(roundTripUs)} ms, between `, createObjectLink("router", from), " and ", createObjectLink("router", to), ". ",
  createLink({ load: "" }, "Rank all links")));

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

// createFaultyServices takes the name of the response's field list.
function createFaultyServices(title, list, services, totalCount) {
  const rows = services.map(({ name, hosts, hostCount, onlineHostCount }) => {
    const faulty = hosts.filter(({ online }) => !online);
    const omittedCount = hostCount - onlineHostCount - faulty.length;
    return {
      key: name,
      cells: [
        createObjectLink("service", name),
        onlineHostCount > 0 ? createBadge("warning", `${formatCount(onlineHostCount)} of ${formatCount(hostCount)} hosts`) : createStateBadge(serviceStyles.SERVICE_STATE_OFFLINE),
        [faulty.map(({ detail }) => createElement("p", "prose", createProse(detail))), omittedCount > 0 && createNote(`Its page has ${formatCount(omittedCount)} more.`)],
      ],
    };
  });
  return totalCount > 0 && createListPanel(title, pageByOffset(list, services.length, totalCount), ["Service", "State", "Hosts"], rows);
}

const avoidedSubjects = {
  host: (name) => ["Host ", createObjectLink("identity", name)],
  router: (name) => ["Router ", createObjectLink("router", name)],
  link: (name) => ["Link to ", createObjectLink("router", name)],
  controller: (name) => ["Controller ", createName(name)],
};

function createAvoidedNodes({ avoidedNodes, avoidedNodeCount }) {
  const rows = avoidedNodes.map(({ kind, name, cause, nextStep, ageMs, delayMs, reporters, reporterCount }) => ({
    key: `${kind} ${name} ${cause}`,
    cells: [
      avoidedSubjects[kind]?.(name) ?? createName(name), createName(`${formatDuration(ageMs)} min`), createName(`${formatCount(delayMs)} ms`),
      [createObjectLinks("router", reporters), reporterCount > reporters.length && ` and ${formatCount(reporterCount - reporters.length)} more`],
      createElement("p", "prose", createProse(`${cause}: ${nextStep}.`)),
    ],
  }));
  return createListPanel("Avoided because slow", pageByOffset("avoidedNodes", rows.length, avoidedNodeCount), ["Node", "For", "Delay", "Measured by", "Cause"], rows);
}

function createUnusedList(kind, condition, list, names, totalCount) {
  return totalCount > 0 && createElement("details", "",
    createElement("summary", "", `${formatQuantity(totalCount, kind)} ${condition}`),
    createElement("p", "", createObjectLinks(kind, names)), pageByOffset(list, names.length, totalCount).links);
}

export function renderNetwork(network) {
  const { routerCount } = network.connectivity;
  setChildren("map-note", `${formatQuantity(routerCount, "router")}, as ${network.controller} sees them`);
  setChildren("map", routerCount > 0 ? createMap(network.regions, network.links) : createNote("No router has enrolled."),
    network.slowestLink && createSlowestLink(network.slowestLink));
  setChildren("faults", network.faultyRouterCount > 0 && createFaultyRouters(network),
    createFaultyServices("Offline services", "offlineServices", network.offlineServices, network.offlineServiceCount),
    createFaultyServices("Services with a host down", "degradedServices", network.degradedServices, network.degradedServiceCount),
    network.avoidedNodeCount > 0 && createAvoidedNodes(network));
  setChildren("unused", network.unhostedServiceCount + network.unenrolledRouterCount > 0 && createPanel("Not in use yet", "no outage",
    createUnusedList("service", "never hosted", "unhostedServices", network.unhostedServices, network.unhostedServiceCount),
    createUnusedList("router", "not enrolled", "unenrolledRouters", network.unenrolledRouters, network.unenrolledRouterCount)));
}
