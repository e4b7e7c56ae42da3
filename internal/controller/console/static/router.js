// A router's page: its links, and the devices and services that depend on it.
import { createBadge, createElement, createLink, createNote, createObjectLink, createPanel, createTable, formatCount, formatListCount, formatQuantity, formatTime } from "./dom.js";
import { createColumns, createFacts, createNames, createVerdict } from "./parts.js";
import { createStateBadge, healthStyles, selectDeviceStyle, serviceStyles } from "./states.js";

const nextSteps = {
  ROUTER_HEALTH_DEGRADED: "Check the routers at the other end of the links that are down.",
  ROUTER_HEALTH_OFFLINE: "Check the router's power, its uplink, and that `holdfast router run` is running.",
  ROUTER_HEALTH_ISOLATED: "Check the site's uplink, and that the transit routers are running.",
  ROUTER_HEALTH_NOT_ENROLLED: "An admin can enroll it: see `holdfast router enroll --help`.",
};

function createRouterVerdict({ summary, status, services }) {
  const { severity, label } = healthStyles[summary.health];
  const offlineCount = services.filter(({ state }) => state === "SERVICE_STATE_OFFLINE").length;
  const affected = [formatQuantity(summary.affectedDeviceCount, "device"), offlineCount > 0 && formatQuantity(offlineCount, "service")].filter(Boolean).join(" and ");
  return createVerdict(severity, severity === "critical" ? `${label}, which affects ${affected}` : label, {
    detail: status.duplicateAddress && `a second process with this router's key was refused at ${status.duplicateAddress}`,
    nextStep: nextSteps[summary.health],
  });
}

function createFactsPanel({ summary, status, controller }) {
  return createPanel("Router", `as controller ${controller} sees it`, createFacts([
    ["State", [createStateBadge(healthStyles[summary.health]), summary.draining && [" ", createBadge("warning", "Draining")]]],
    ["Last seen", !status.online && formatTime(status.lastSeenMs)],
    ["Role", summary.transit ? "transit" : "edge"],
    ["Region", summary.region],
    ["Address", status.address],
    ["Version", status.version],
    ["Load", status.online && `${formatQuantity(status.deviceCount, "device")}, ${formatQuantity(status.circuitCount, "circuit")}`],
    ["Attributes", createNames(status.router.attributes)],
  ]));
}

function createListPanel(title, note, headings, rows, footer) {
  return createPanel(title, note, rows.length > 0 ? createElement("div", "scroll list", createTable(headings, rows)) : createNote("None."), footer);
}

function createLinksPanel({ links, linkCount }, name) {
  return createListPanel("Links", formatListCount(links.length, linkCount), ["To", "State", "Round trip"], links.map((link) => ({
    key: link.name,
    cells: [
      createObjectLink("router", link.from === name ? link.to : link.from),
      link.up ? createBadge("good", "Up") : createBadge("critical", "Down"), link.up && `${(link.roundTripUs / 1000).toFixed(1)} ms`,
    ],
  })));
}

function createDevicesPanel({ devices, devicesTruncated }, { name, after }) {
  const rows = devices.map((device) => ({
    key: device.name,
    cells: [createObjectLink("identity", device.name), createStateBadge(selectDeviceStyle(device)), device.sourceAddress, device.version, device.online ? "now" : formatTime(device.lastSeenMs)],
  }));
  const footer = (after || devicesTruncated) && createElement("p", "pages",
    after && createLink({ router: name }, "First page"), devicesTruncated && createLink({ router: name, after: devices.at(-1).name }, "Next page"));
  return createListPanel("Devices", `${formatCount(devices.length)}${footer ? " on this page" : ""}`, ["Device", "State", "Source address", "Version", "Last seen"], rows, footer);
}

export function createRouterSections(description, request) {
  const { services, serviceCount } = description;
  return [
    createRouterVerdict(description),
    createColumns(createFactsPanel(description), createLinksPanel(description, request.name)),
    createDevicesPanel(description, request),
    serviceCount > 0 && createListPanel("Services hosted here", formatListCount(services.length, serviceCount), ["Service", "State"],
      services.map(({ service, state }) => ({ key: service, cells: [createObjectLink("service", service), createStateBadge(serviceStyles[state])] }))),
  ];
}
