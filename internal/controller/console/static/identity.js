// An identity's page: whether it can connect and why not, its presence, and what it may reach.
import { createBadge, createElement, createLink, createName, createNote, createObjectLink, createObjectLinks, createPanel, createPhrase, createProse, createTable, formatListCount, formatQuantity, formatTime, joinNodes, setAttributes, setKey } from "./dom.js";
import { createColumns, createFacts, createNames, createVerdict } from "./parts.js";
import { createStateBadge, selectDeviceStyle, serviceStyles } from "./states.js";

const causeHeadlines = {
  unknown_service: "no service has that name",
  not_enrolled: "it is not enrolled",
  blocked: "it is blocked",
  no_policy: "no policy allows it",
  no_router_policy: "no policy lets it use a router",
  site_cut_off: "its site is cut off",
  offline: "it is offline",
  login_refused: "its login was refused",
  id_token: "its user must log in",
  never_hosted: "the service has never been hosted",
  host_down: "the host is down",
  no_path: "there is no path to the host",
  network_down: "the routers are down",
  lease_expired: "the controllers have been without quorum too long",
};
const stepLabels = { terminator: "Host", lease: "Controller" };
const roleLabels = { ROLE_VIEWER: "viewer", ROLE_HELPDESK: "helpdesk" };
const maxSuspectCount = 5;
// An older denial is listed, but does not change the verdict.
const maxDenialAgeMs = 60 * 60 * 1000;

const createCheckLinks = (identity, services) => joinNodes(services.slice(0, maxSuspectCount).map((service) => createLink({ identity, service }, createName(service))));

// createDeviceVerdict is for a device that passes every check without a service. It names the services that would still fail.
function createDeviceVerdict({ identity, dialGrants, dialGrantCount, bindGrantCount }, denials) {
  const offlineServices = dialGrants.filter(({ state }) => state === "SERVICE_STATE_OFFLINE").map(({ service }) => service);
  const isDenied = (service) => service && !dialGrants.some((grant) => grant.service === service);
  const recentDenials = denials.filter((denial) => denial.identity === identity.name && Date.now() - denial.timeMs < maxDenialAgeMs);
  const deniedServices = [...new Set(recentDenials.map(({ service }) => service).filter(isDenied))];
  const suspects = [["Why it cannot reach: ", offlineServices], ["Why it was denied: ", deniedServices]].filter(([, services]) => services.length > 0)
    .map(([label, services]) => setKey(label, createElement("p", "", createElement("b", "", label), createCheckLinks(identity.name, services))));
  if (dialGrantCount + bindGrantCount === 0) {
    return createVerdict("warning", "Online, but no policy lets it reach any service", { nextStep: "An admin can give it an attribute that a dial policy selects, or apply a new policy." }, suspects);
  }
  if (offlineServices.length > 0) return createVerdict("warning", `Online, but the host is down for ${offlineServices.length} of its services`, {}, suspects);
  if (deniedServices.length > 0) return createVerdict("warning", `Online, but it was denied ${formatQuantity(deniedServices.length, "service")}`, {}, suspects);
  return createVerdict("good", "Online, and can connect", {});
}

function createIdentityVerdict(description, service, denials) {
  const { identity, explanation: { connectable, cause, nextStep, steps } } = description;
  if (connectable && !service) return createDeviceVerdict(description, denials);
  const links = service && setKey("links", createElement("p", "",
    "Checked for service ", createObjectLink("service", service), " · ", createLink({ identity: identity.name }, "Check the device alone")));
  if (connectable) return createVerdict("good", "Can connect to this service", {}, links);
  const { detail } = steps.find((step) => !step.passed);
  return createVerdict("critical", `Cannot connect: ${causeHeadlines[cause] ?? cause}`, { detail, nextStep }, links);
}

function createPresencePanel({ identity, explanation: { device } }) {
  const sessionEnd = formatTime(device.sessionExpiryMs);
  return createPanel("Device", "", createFacts([
    ["State", [createStateBadge(selectDeviceStyle(device)), identity.blocked && [" ", createBadge("critical", "Blocked")]]],
    ["Last seen", !device.online && formatTime(device.lastSeenMs)],
    [device.online ? "Routers" : "Last router", createObjectLinks("router", device.routers)],
    ["Source address", device.sourceAddress],
    ["Version", device.version],
    ["Session until", device.online && sessionEnd],
    ["Attributes", createNames(identity.attributes)],
    ["Role", identity.admin ? "admin" : roleLabels[identity.role] ?? roleLabels[identity.mappedRole]],
    ["Staff login", identity.staff && `${identity.staff.subject} at ${identity.staff.provider}`],
  ]));
}

function createChecksPanel({ identity, explanation }, service) {
  const createInput = (attributes) => setAttributes(createElement("input"), attributes);
  return createPanel("Checks", `by controller ${explanation.controller}`,
    createElement("dl", "steps", explanation.steps.map(({ name, passed, detail }) => [
      setKey(name, createElement("dt", "", passed ? createBadge("good", "Pass") : createBadge("critical", "Fail"), stepLabels[name] ?? createProse(name))),
      setKey(name, createElement("dd", "", createPhrase(detail))),
    ])),
    createElement("form", "",
      createInput({ type: "hidden", name: "identity", value: identity.name }),
      createInput({ name: "service", value: service, maxlength: 128, placeholder: "Service name", "aria-label": "Service to check", autocapitalize: "off", spellcheck: false }),
      createElement("button", "", "Check a service")));
}

function createGrantsPanel(title, grants, totalCount, createAction) {
  const headings = ["Service", "State", "Policy", ...(createAction ? ["Diagnosis"] : [])];
  const rows = grants.map(({ service, state, policies }) => ({
    key: service,
    cells: [createObjectLink("service", service), createStateBadge(serviceStyles[state]), createNames(policies), ...(createAction ? [createAction(service)] : [])],
  }));
  return createPanel(title, formatListCount(grants.length, totalCount),
    rows.length > 0 ? createElement("div", "scroll list", createTable(headings, rows)) : createNote("No dial policy selects this identity."));
}

export function createIdentitySections(description, { name, service }, denials) {
  const { dialGrants, dialGrantCount, bindGrants, bindGrantCount } = description;
  return [
    createIdentityVerdict(description, service, denials),
    createColumns(createPresencePanel(description), createChecksPanel(description, service)),
    createGrantsPanel("May reach", dialGrants, dialGrantCount, (granted) => createLink({ identity: name, service: granted }, "Check")),
    bindGrantCount > 0 && createGrantsPanel("May host", bindGrants, bindGrantCount),
  ];
}
