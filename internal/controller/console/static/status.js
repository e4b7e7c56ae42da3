// The operations that work, and the members.
import { createBadge, createElement, createName, createProse, createTable, formatCount, formatDuration, selectSeriesClass, setChildren, sumBy } from "./dom.js";
import { createShare } from "./parts.js";

function createCapability(name, severity, state, detail) {
  return createElement("div", `panel capability ${severity}`,
    createElement("h2", "", name), createElement("strong", "", state), createElement("span", "muted", detail));
}

function createLeasedCapability(name, status, remainingMs, degradedDetail) {
  if (remainingMs <= 0) return createCapability(name, "critical", "Stopped", "No controller that routers reach has a lease");
  if (status.stranded && !status.stranded.isEveryRouter) return createCapability(name, "warning", "Not at every router", "Some reach only controllers without quorum");
  if (status.quorum && !status.stranded) return createCapability(name, "good", "Working", `Would continue for ${Math.round(remainingMs / 60000) || "under 1"} min without quorum`);
  return createCapability(name, "warning", `Working for ${formatDuration(remainingMs)}`, degradedDetail);
}

// renderCapabilities takes the result of assessCluster.
export function renderCapabilities({ status, loginsMs, dialsMs, outage, isCutOff }) {
  const circuitCount = sumBy(status.members, (member) => Number(member.circuitCount));
  const outageTexts = isCutOff ? ["Unknown", "Only a minority is reachable"]
    : status.isOutageUnconfirmed ? ["Unknown", "Routers have just fallen silent"] : ["Failing", "Routers or links are down"];
  const createOutageCapability = (name) => createCapability(name, "critical", ...outageTexts);
  const isRouterOnline = status.members.some((member) => member.routerCount > 0);
  setChildren("capabilities",
    createCapability("Open circuits", circuitCount > 0 && !outage ? "good" : "neutral", formatCount(circuitCount), outage ? "As last reported" : "They need no controller to carry data"),
    outage && !isRouterOnline ? createOutageCapability("Logins") : createLeasedCapability("Logins", status, loginsMs, "Until the last lease ends"),
    outage ? createOutageCapability("New circuits") : createLeasedCapability("New circuits", status, dialsMs, "At most: each device needs a valid session"),
    status.quorum
      ? createCapability("Writes and enrollment", "good", "Working", `Failure tolerance ${status.failureTolerance}`)
      : createCapability("Writes and enrollment", "critical", "Refused", "holdfast block still works"));
}

function createMemberBadge(member, status) {
  if (!member.lease) return member.reachable ? createBadge("neutral", `Seen by ${status.controller}`) : createBadge("critical", "Unreachable");
  if (member.suspension) return createBadge("warning", "Not voting");
  if (!member.ready) return createBadge("warning", "Not ready");
  return Number(member.lease.loginsStopInMs) > 0 ? createBadge("good", "Serving") : createBadge("critical", "Logins stopped");
}

export function renderMembers(status) {
  const maxCircuitCount = Math.max(1, ...status.members.map((member) => Number(member.circuitCount)));
  const rows = status.members.map((member, index) => {
    const share = createShare(selectSeriesClass(index), Number(member.circuitCount), maxCircuitCount);
    const role = member.leader ? "leader" : member.voter ? "" : member.standby ? "standby" : "non-voter";
    const report = member.lease
      ? [formatDuration(member.lease.loginsStopInMs), formatCount(member.routerCount), [share, formatCount(member.circuitCount)]]
      : ["–", "–", "–"];
    const name = [createElement("i", `swatch ${selectSeriesClass(index)}`), createElement("b", "", createName(member.name)), createElement("span", "muted", ` ${role}`)];
    return { key: member.name, cells: [name, createMemberBadge(member, status), createName(member.region), member.version || "–", member.reachable ? member.index : "–", ...report] };
  });
  setChildren("members", createTable(["Name", "State", "Region", "Version", "Index", "Login lease", "Routers", "Circuits"], rows));
  setChildren("members-note", `epoch ${status.clusterEpoch} · failure tolerance ${status.failureTolerance}${status.voterPlacement === "PLACEMENT_PER_REGION" ? " · one voter per region" : ""}`);
  setChildren("cluster", `cluster ${status.clusterId}`);
  setChildren("caller", status.caller && ["Signed in as ", createElement("b", "", createName(status.caller)), ` (${status.callerRole})`]);
  document.body.classList.toggle("may-block", ["admin", "helpdesk"].includes(status.callerRole));
  // The banner already reports the loss of quorum.
  const warnings = status.warnings.filter((warning) => !warning.startsWith("no quorum"));
  // The choice of placement follows the warning that calls for it.
  if (status.placementAdvice && warnings.some((warning) => warning.endsWith("losing it loses quorum"))) warnings.push(status.placementAdvice);
  setChildren("warnings", warnings.map((warning) => createElement("li", "", createProse(warning))));
}
