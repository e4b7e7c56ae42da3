// What the loss of regions or routers would do, as `holdfast cluster what-if` predicts it.
import { createBadge, createElement, createLink, createNote, createObjectLink, createPanel, createProse, createTable, formatCount, formatQuantity, setKey } from "./dom.js";
import { createListPanel, readParameters, selectPage } from "./paging.js";
import { createColumns, createInput, createVerdict } from "./parts.js";

// A prediction scans all identities.
const intervalMs = 10000;

const readNames = (parameter) => readParameters().getAll(parameter).flatMap((value) => value.split(/[\s,]+/)).filter(Boolean);
const buildRequest = () => ({ regions: readNames("region"), routers: readNames("router") });

export const listLossPolls = (route) => [{ field: "description", route, intervalMs, buildRequest, isComplete: true, skipsHiddenTab: true }];

export function createLossForm() {
  const createField = (name, label) => createElement("label", "", label, createInput({ name, value: readNames(name).join(" "), autocapitalize: "off", spellcheck: false }));
  return setKey("loss", createElement("form", "",
    createInput({ type: "hidden", name: "what-if", value: "" }), createField("region", "Regions "), createField("router", "and routers "), createElement("button", "", "Predict")));
}

function createLossVerdict({ loss, keepsQuorum, cutOffRouters, lostServices, possiblyLostServices, saturatedRouters, displacedDeviceCount, strandedDeviceCount }) {
  const movedCount = displacedDeviceCount - strandedDeviceCount;
  const outages = [
    strandedDeviceCount > 0 && `${formatQuantity(strandedDeviceCount, "device")} could not connect`,
    lostServices.length > 0 && `${formatQuantity(lostServices.length, "service")} would be lost`,
    !keepsQuorum && "there would be no quorum",
  ].filter(Boolean);
  const risks = [
    possiblyLostServices.length > 0 && `${formatQuantity(possiblyLostServices.length, "service")} might be lost`,
    cutOffRouters.length > 0 && `${formatQuantity(cutOffRouters.length, "router")} would be cut off`,
    saturatedRouters.length > 0 && `${formatQuantity(saturatedRouters.length, "router")} might be saturated`,
  ].filter(Boolean);
  const effects = [...outages, ...risks];
  return createVerdict({
    severity: outages.length > 0 ? "SEVERITY_CRITICAL" : risks.length > 0 ? "SEVERITY_WARNING" : "SEVERITY_GOOD",
    headline: `Without ${loss}: ${effects.length > 0 ? new Intl.ListFormat("en").format(effects) : "every device and service would still work"}`,
    detail: [
      keepsQuorum ? "Quorum would survive." : "Writes and enrollment would stop at once, and logins when the lease ends.",
      movedCount > 0 && `${formatQuantity(movedCount, "device")} would have to reach another router.`,
    ].filter(Boolean).join(" "),
  });
}

// createEffectPanel takes groups of [names, severity, effect], and lists them in that order.
function createEffectPanel(title, kind, groups) {
  const items = groups.flatMap(([names, severity, effect]) => names.map((name) => ({ name, severity, effect })));
  const [shown, paging] = selectPage(kind, items);
  return createListPanel(title, paging, ["Name", "Effect"],
    shown.map(({ name, severity, effect }) => ({ key: name, cells: [createObjectLink(kind, name), createBadge(severity, effect)] })));
}

function createSitesPanel({ displacedSites }) {
  const [shown, paging] = selectPage("sites", displacedSites);
  return createListPanel("Sites whose devices lose their router", paging, ["Router", "Devices", "With no other router"], shown.map((site) => ({
    key: site.router, cells: [createObjectLink("router", site.router), formatCount(site.displacedDeviceCount), createCount(site.strandedDeviceCount, "critical")],
  })));
}

function createPrediction(prediction) {
  return [
    createLossVerdict(prediction), createSitesPanel(prediction),
    createColumns(
      createEffectPanel("Services that are lost", "service", [[prediction.lostServices, "critical", "Lost"], [prediction.possiblyLostServices, "warning", "Lost if its hosts are there"]]),
      createEffectPanel("Routers that are cut off or saturated", "router", [[prediction.cutOffRouters, "critical", "Cut off"], [prediction.saturatedRouters, "warning", "Saturated (an estimate)"]])),
  ];
}

const createCount = (count, severity) => (count > 0 ? createBadge(severity, formatCount(count)) : "0");

function createComparison(predictions) {
  const headings = ["Loss of", "Quorum", "Stranded devices", "Displaced devices", "Lost services", "Possibly lost", "Cut-off routers", "Saturated routers"];
  const rows = predictions.map((item) => ({
    key: item.loss,
    cells: [
      createLink({ "what-if": item.loss }, createElement("span", "prose", item.loss)), item.keepsQuorum ? createBadge("good", "Survives") : createBadge("critical", "Lost"),
      createCount(item.strandedDeviceCount, "critical"), formatCount(item.displacedDeviceCount), createCount(item.lostServices.length, "critical"),
      createCount(item.possiblyLostServices.length, "warning"), createCount(item.cutOffRouters.length, "warning"), createCount(item.saturatedRouters.length, "warning"),
    ],
  }));
  return createPanel("Each region", "", rows.length > 0 ? createElement("div", "scroll", createTable(headings, rows)) : createNote("No controller or router has a region."));
}

// createLossSections shows the loss that the fragment describes or names, or else compares all regions.
export function createLossSections({ items, controller, placementAdvice }, { name }) {
  const { regions, routers } = buildRequest();
  const selected = regions.length + routers.length > 0 ? items[0] : items.find(({ loss }) => loss === name);
  const losesQuorum = (selected ? [selected] : items).some(({ keepsQuorum }) => !keepsQuorum);
  return [
    createLossForm(), ...(selected ? createPrediction(selected) : [createComparison(items)]),
    placementAdvice && losesQuorum && setKey("advice", createElement("p", "prose", createProse(placementAdvice.replace(/\.?$/, ".")))),
    createNote(`Predicted by controller ${controller} from the present state, without what is offline or cut off already. `, selected && createLink({ "what-if": "" }, "Compare all regions")),
  ];
}
