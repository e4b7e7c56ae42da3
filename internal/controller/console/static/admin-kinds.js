// The list and the form of each kind of object. createFields returns a field for each key of the manifest that the form edits.
import { createChoiceField, createFlagField, createListField, createSelectorField, createTextField } from "./admin-fields.js";
import { createLink, createName, formatCount } from "./dom.js";
import { createNames } from "./parts.js";

// actions is indexed by the name in a manifest.
export const actions = {
  dial: { verb: "connect to", noun: "service", option: "Connect to services (dial)" },
  bind: { verb: "host", noun: "service", option: "Host services (bind)" },
  use_router: { verb: "use", noun: "router", option: "Use routers (use_router)" },
};

export const findAction = (enumName) => actions[enumName.replace("ACTION_", "").toLowerCase()];

const createEditLink = (kind, name) => createLink({ kind, name }, createName(name));

function describeSelector({ selector: { all, names, anyOf, allOf }, omittedNameCount }, plural) {
  if (all) return `all ${plural}`;
  if (names.length > 0) return [createNames(names), omittedNameCount > 0 && ` and ${formatCount(omittedNameCount)} more`];
  const attributes = [...anyOf, ...allOf];
  return [`${plural} with `, attributes.length === 1 ? "attribute " : anyOf.length > 0 ? "any of " : "all of ", createNames(attributes)];
}

function createServiceFields(service) {
  return {
    attributes: createListField("Attributes", "Labels by which policies select it, separated by commas, such as `warehouse, site-12`.", service.attributes),
    addresses: createListField("Addresses", "Optional. What a device's tunnel sends to this service, such as `wms.example.com`, `*.example.com` or `10.1.0.0/24`.", service.addresses),
    ports: createListField("Ports", "Optional, such as `tcp/443`, `tcp/9100-9103` or `udp/161`. If empty, every TCP port.", service.ports),
    addressable: createFlagField("Addressable", "Each connection names one host, as ssh to one scanner does. It then has no addresses.", service.addressable),
    close_on_session_expiry: createFlagField("Close on session expiry", "Closes a connection when its device's session expires, also during an outage.", service.close_on_session_expiry),
    resume_timeout_ms: createTextField("Resume timeout (ms)", "Optional. How long a host keeps the connection of a device that has vanished. The default is 26000.",
      service.resume_timeout_ms ?? "", { inputmode: "numeric" }),
  };
}

function createPolicyFields(policy) {
  const options = Object.fromEntries(Object.entries(actions).map(([name, { option }]) => [name, option]));
  const action = createChoiceField("May", "To connect or to host, an identity also needs a policy that lets it use a router.", options, policy.action ?? "dial");
  const createTargetField = (label, noun) => {
    const { element, readValue } = createSelectorField(label, "", `${noun}s`, policy[`${noun}s`]);
    const updateVisibility = () => { element.hidden = actions[action.readValue()].noun !== noun; };
    action.element.addEventListener("change", updateVisibility);
    updateVisibility();
    return { element, readValue: () => (element.hidden ? undefined : readValue()) };
  };
  return {
    identities: createSelectorField("Identities", "The devices, hosts and people that the policy applies to.", "identities", policy.identities),
    action,
    services: createTargetField("Services", "service"),
    routers: createTargetField("Routers", "router"),
  };
}

export const objectKinds = {
  device: {
    noun: "device", title: "Devices", documentKind: "Identity", exampleName: "scanner-0042",
    createFields: () => ({ attributes: createListField("Attributes", "Labels by which policies select it, separated by commas, such as `scanner, site-12`.") }),
  },
  service: {
    noun: "service", title: "Services", documentKind: "Service", exampleName: "wms", isListed: true, createFields: createServiceFields,
    introduction: "A service is what devices connect to. Nobody may reach or host it until a policy selects it.",
    filterHint: "Name, attribute, address or port",
    headings: ["Name", "Attributes", "Addresses", "Ports"],
    createRows: ({ services }) => services.map(({ name, attributes, addresses, ports }) => (
      { key: name, cells: [createEditLink("service", name), createNames(attributes), createNames(addresses), createNames(ports)] })),
  },
  policy: {
    noun: "policy", title: "Policies", documentKind: "Policy", exampleName: "scanners-reach-wms", isListed: true, createFields: createPolicyFields,
    introduction: "A policy grants access. Whatever no policy grants is denied.",
    filterHint: "Name, action, or a name or attribute in it",
    headings: ["Name", "Who", "May", "What"],
    createRows: ({ policies }) => policies.map(({ name, action, identities, targets }) => {
      const { verb, noun } = findAction(action);
      return { key: name, cells: [createEditLink("policy", name), describeSelector(identities, "identities"), verb, describeSelector(targets, `${noun}s`)] };
    }),
  },
};

// formatKind returns the API's name of one of objectKinds.
export const formatKind = ({ documentKind }) => `KIND_${documentKind.toUpperCase()}`;
