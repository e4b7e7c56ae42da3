// A service's page: its hosts, who may use it, and whom its outage affects.
import { createBadge, createElement, createName, createNote, createObjectLink, createObjectLinks, createPanel, createProse, createTable, formatListCount, formatQuantity } from "./dom.js";
import { createColumns, createFacts, createNames, createVerdict } from "./parts.js";
import { createStateBadge, serviceStyles } from "./states.js";

const maxSelectorNameCount = 20;

const formatClients = (count) => formatQuantity(count, "identity", "identities");

function createServiceVerdict({ state, hosts, hostCount, onlineHostCount, clientCount }) {
  if (state === "SERVICE_STATE_NEVER_HOSTED") {
    return createVerdict("neutral", "Never hosted", { nextStep: "Run `holdfast host` with an identity that a bind policy selects, or have an admin apply a Terminator." });
  }
  const offlineHost = hosts.find(({ online }) => !online);
  if (state === "SERVICE_STATE_OFFLINE") return createVerdict("critical", `Offline, which affects ${formatClients(clientCount)}`, offlineHost ?? {});
  return createVerdict(offlineHost ? "warning" : "good", `Online, with ${onlineHostCount} of ${formatQuantity(hostCount, "host")}`, offlineHost ?? {});
}

function createHostsPanel({ hosts, hostCount }) {
  const rows = hosts.map(({ name, target, routers, online, detail }) => ({
    key: `${name} ${target}`,
    cells: [
      target ? [createName(name), " → ", createName(target)] : createObjectLink("identity", name),
      online ? createBadge("good", "Online") : createBadge("critical", "Down"),
      createObjectLinks("router", routers), createElement("p", "prose", createProse(detail)),
    ],
  }));
  return hostCount > 0 && createPanel("Hosts", formatListCount(hosts.length, hostCount), createTable(["Host", "State", "Routers", "Detail"], rows));
}

function describeSelector({ all, names, anyOf, allOf }) {
  if (all) return "every identity";
  if (anyOf.length > 0) return [anyOf.length > 1 ? "with any of " : "with attribute ", createNames(anyOf)];
  if (allOf.length > 0) return [allOf.length > 1 ? "with all of " : "with attribute ", createNames(allOf)];
  return [createObjectLinks("identity", names.slice(0, maxSelectorNameCount)), names.length > maxSelectorNameCount && ` and ${names.length - maxSelectorNameCount} more`];
}

function createPoliciesPanel({ policies, policyCount }) {
  const rows = policies.map(({ name, action, identities }) => ({
    key: name,
    cells: [createName(name), action === "ACTION_BIND" ? "host" : "reach", identities && describeSelector(identities)],
  }));
  return createPanel("Policies", formatListCount(policies.length, policyCount),
    rows.length > 0 ? createElement("div", "scroll list", createTable(["Policy", "May", "Identities"], rows)) : createNote("No policy selects this service."));
}

export function createServiceSections(description) {
  const { service, state, clientCount, controller } = description;
  return [
    createServiceVerdict(description),
    createColumns(createPanel("Service", `as controller ${controller} sees it`, createFacts([
      ["State", createStateBadge(serviceStyles[state])],
      ["Open to", formatClients(clientCount)],
      ["Addresses", createNames(service.addresses)],
      ["Ports", createNames(service.ports)],
      ["Attributes", createNames(service.attributes)],
    ])), createPoliciesPanel(description)),
    createHostsPanel(description),
  ];
}
