// A service's page: its hosts, who may use it, and whom its outage affects.
import { createBadge, createEditorLink, createElement, createName, createObjectLink, createObjectLinks, createPanel, createProse, formatQuantity } from "./dom.js";
import { createListPanel, pageByOffset } from "./paging.js";
import { createColumns, createFacts, createFoldedList, createNames, createVerdict } from "./parts.js";
import { createStateBadge, serviceStyles } from "./states.js";

function createHostsPanel({ hosts, hostCount }) {
  const rows = hosts.map(({ name, target, routers, online, detail }) => ({
    key: `${name} ${target}`,
    cells: [
      target ? [createName(name), " → ", createName(target)] : createObjectLink("identity", name),
      online ? createBadge("good", "Online") : createBadge("critical", "Unreachable"),
      createObjectLinks("router", routers), createElement("p", "prose", createProse(detail)),
    ],
  }));
  return hostCount > 0 && createListPanel("Hosts", pageByOffset("hosts", hosts.length, hostCount), ["Host", "State", "Routers", "Detail"], rows);
}

function describeSelector({ all, names, anyOf, allOf }) {
  if (all) return "every identity";
  if (anyOf.length > 0) return [anyOf.length > 1 ? "with any of " : "with attribute ", createNames(anyOf)];
  if (allOf.length > 0) return [allOf.length > 1 ? "with all of " : "with attribute ", createNames(allOf)];
  return createFoldedList(names.map((name) => createObjectLink("identity", name)));
}

function createPoliciesPanel({ policies, policyCount }) {
  const rows = policies.map(({ name, action, identities }) => ({
    key: name,
    cells: [createEditorLink({ kind: "policy", name }, createName(name)), action === "ACTION_BIND" ? "host" : "reach", identities && describeSelector(identities)],
  }));
  return createListPanel("Policies", pageByOffset("policies", policies.length, policyCount), ["Policy", "May", "Identities"], rows);
}

export function createServiceSections(description) {
  const { service, state, clientCount, controller } = description;
  return [
    createVerdict(description.verdict),
    createColumns(createPanel("Service", `as controller ${controller} sees it`, createFacts([
      ["State", createStateBadge(serviceStyles[state])],
      ["Open to", formatQuantity(clientCount, "identity", "identities")],
      ["Addresses", createNames(service.addresses)],
      ["Ports", createNames(service.ports)],
      ["Attributes", createNames(service.attributes)],
    ]), createElement("p", "pages", createEditorLink({ kind: "service", name: service.name }, "Its configuration"))), createPoliciesPanel(description)),
    createHostsPanel(description),
  ];
}
