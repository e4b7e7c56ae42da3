// An identity's page: whether it can connect and why not, its presence, and what it may reach.
import { createBadge, createEditorLink, createElement, createLink, createName, createObjectLink, createObjectLinks, createPanel, createPhrase, createProse, formatTime, setAttributes, setKey } from "./dom.js";
import { createListPanel, pageByOffset } from "./paging.js";
import { createColumns, createFacts, createFoldedList, createInput, createNames, createVerdict } from "./parts.js";
import { fetchData } from "./request.js";
import { createStateBadge, selectDeviceStyle, serviceStyles } from "./states.js";

const stepLabels = { terminator: "Host", lease: "Controller" };
const roleLabels = { ROLE_VIEWER: "viewer", ROLE_HELPDESK: "helpdesk" };

function createIdentityVerdict({ identity, explanation: { verdict, service, unreachableServices, deniedServices } }, target) {
  const suspects = [["Why it cannot reach: ", unreachableServices], ["Why it was denied: ", deniedServices]].filter(([, services]) => services.length > 0)
    .map(([label, services]) => setKey(label, createElement("div", "", createElement("b", "", label),
      createFoldedList(services.map((name) => createLink({ identity: identity.name, service: name }, createName(name)))))));
  return createVerdict(verdict, suspects, target && setKey("links", createElement("p", "",
    service && ["Checked for service ", createObjectLink("service", service), " · "], createLink({ identity: identity.name }, "Check all its services"))));
}

function describeBlock({ identities, committed, controllers, unsaved }) {
  if (committed) return `Blocked ${identities.join(", ")}.`;
  return `Blocked ${identities.join(", ")} at ${controllers.join(", ")}. The block is committed when quorum returns.` +
    (unsaved.length > 0 ? ` It is not on the disk of ${unsaved.join(", ")}.` : "");
}

function describeUnblock(identity, { unaskedControllers = [] }) {
  const warning = ` ${unaskedControllers.join(", ")} did not answer: a block that no other controller has heard of needs another unblock.`;
  return `Unblocked ${identity}.${unaskedControllers.length > 0 ? warning : ""}`;
}

// runAction takes "block" or "unblock". It returns a sentence about the outcome, or undefined if the user declines.
export async function runAction(action, identity) {
  if (!confirm(action === "block" ? `Block ${identity}, and close its connections?` : `Unblock ${identity}?`)) return undefined;
  try {
    const response = await fetchData(action, { identity }, "POST");
    return action === "block" ? describeBlock(response) : describeUnblock(identity, response);
  } catch (error) {
    return `The request to ${action} ${identity} is not confirmed (${error.code}): ${error.message}`;
  }
}

function createPresencePanel({ identity, explanation: { device, steps } }, outcome) {
  // A block that waits for quorum is not in the identity yet.
  const isBlocked = steps.some(({ cause }) => cause === "blocked") || identity.blocked;
  const button = setAttributes(createElement("button", "", isBlocked ? "Unblock" : "Block"), { "data-action": isBlocked ? "unblock" : "block" });
  const isDevice = !identity.admin && !roleLabels[identity.role] && !identity.staff;
  const sessionEnd = formatTime(device.sessionExpiryMs);
  return createPanel("Device", "", createFacts([
    ["State", [createStateBadge(selectDeviceStyle(device)), isBlocked && [" ", createBadge("critical", "Blocked")]]],
    ["Last seen", !device.online && formatTime(device.lastSeenMs)],
    [device.online ? "Routers" : "Last router", createObjectLinks("router", device.routers)],
    ["Source address", device.sourceAddress],
    ["Version", device.version],
    ["Session until", device.online && sessionEnd],
    ["Attributes", createNames(identity.attributes)],
    ["Role", identity.admin ? "admin" : roleLabels[identity.role] ?? roleLabels[identity.mappedRole]],
    ["Staff login", identity.staff && `${identity.staff.subject} at ${identity.staff.provider}`],
  ]), createElement("p", "actions", button, isDevice && createEditorLink({ kind: "device", name: identity.name }, "Enrollment token"),
    setAttributes(createElement("span", "prose", outcome), { role: "status" })));
}

function createChecksPanel({ identity, explanation }, service) {
  return createPanel("Checks", `by controller ${explanation.controller}`,
    createElement("dl", "steps", explanation.steps.map(({ name, passed, detail }) => [
      setKey(name, createElement("dt", "", passed ? createBadge("good", "Pass") : createBadge("critical", "Fail"), stepLabels[name] ?? createProse(name))),
      setKey(name, createElement("dd", "", createPhrase(detail))),
    ])),
    createElement("form", "",
      createInput({ type: "hidden", name: "identity", value: identity.name }),
      createInput({ name: "service", value: service, maxlength: 300, placeholder: "Service name, or HOST:PORT", "aria-label": "Service to check", autocapitalize: "off", spellcheck: false }),
      createElement("button", "", "Check a service")));
}

function createGrantsPanel(title, list, grants, totalCount, createAction) {
  const headings = ["Service", "State", "Policy", ...(createAction ? ["Diagnosis"] : [])];
  const rows = grants.map(({ service, state, policies }) => ({
    key: service,
    cells: [createObjectLink("service", service), createStateBadge(serviceStyles[state]), createNames(policies), ...(createAction ? [createAction(service)] : [])],
  }));
  return createListPanel(title, pageByOffset(list, grants.length, totalCount), headings, rows);
}

export function createIdentitySections(description, { name, service }, { outcome }) {
  const { dialGrants, dialGrantCount, bindGrants, bindGrantCount } = description;
  return [
    createIdentityVerdict(description, service),
    createColumns(createPresencePanel(description, outcome), createChecksPanel(description, service)),
    createGrantsPanel("May reach", "dialGrants", dialGrants, dialGrantCount, (granted) => createLink({ identity: name, service: granted }, "Check")),
    bindGrantCount > 0 && createGrantsPanel("May host", "bindGrants", bindGrants, bindGrantCount),
  ];
}
