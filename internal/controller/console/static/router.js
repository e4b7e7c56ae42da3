// A router's page: its links, and the devices and services that depend on it.
import { createBadge, createElement, createLink, createObjectLink, createPanel, formatQuantity, formatTime, setKey } from "./dom.js";
import { createListPanel, pageByCursor, pageByOffset } from "./paging.js";
import { createColumns, createFacts, createNames, createVerdict } from "./parts.js";
import { createStateBadge, selectDeviceStyle, selectRouterStyle, serviceStyles } from "./states.js";

function createFactsPanel({ summary, status, controller }) {
  return createPanel("Router", `as controller ${controller} sees it`, createFacts([
    ["State", [createStateBadge(selectRouterStyle(summary)), summary.draining && [" ", createBadge("warning", "Draining")]]],
    ["Last seen", !status.online && formatTime(status.lastSeenMs)],
    ["Role", summary.transit ? "transit" : "edge"],
    ["Region", summary.region],
    ["Address", status.address],
    ["Version", status.version],
    ["Load", status.online && `${formatQuantity(status.deviceCount, "device")}, ${formatQuantity(status.circuitCount, "circuit")}`],
    ["CPU", status.connected && `${status.cpuPercent}%, and input waits ${status.queueDelayMs} ms`],
    ["Attributes", createNames(status.router.attributes)],
  ]));
}

function createLinksPanel({ links, linkCount }, name) {
  return createListPanel("Links", pageByOffset("links", links.length, linkCount), ["To", "State", "Round trip"], links.map((link) => ({
    key: link.name,
    cells: [
      createObjectLink("router", link.from === name ? link.to : link.from),
      link.up ? createBadge("good", "Up") : createBadge("critical", "Down"), link.up && `${(link.roundTripUs / 1000).toFixed(1)} ms`,
    ],
  })));
}

function createDevicesPanel({ devices, devicesTruncated }) {
  const rows = devices.map((device) => ({
    key: device.name,
    cells: [createObjectLink("identity", device.name), createStateBadge(selectDeviceStyle(device)), device.sourceAddress, device.version, device.online ? "now" : formatTime(device.lastSeenMs)],
  }));
  const paging = pageByCursor("after", devices.length, devicesTruncated && devices.at(-1).name);
  return createListPanel("Devices", paging, ["Device", "State", "Source address", "Version", "Last seen"], rows);
}

export function createRouterSections(description, request) {
  const { services, serviceCount } = description;
  return [
    createVerdict(description.verdict, description.status.online && setKey("loss", createElement("p", "", createLink({ "what-if": "", router: request.name }, "What would its loss do?")))),
    createColumns(createFactsPanel(description), createLinksPanel(description, request.name)),
    createDevicesPanel(description),
    serviceCount > 0 && createListPanel("Services hosted here", pageByOffset("services", services.length, serviceCount), ["Service", "State"],
      services.map(({ service, state }) => ({ key: service, cells: [createObjectLink("service", service), createStateBadge(serviceStyles[state])] }))),
  ];
}
