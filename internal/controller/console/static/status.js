// The verdict, the operations that work, and the members.
import { createBadge, createElement, createSVG, createTable, formatCount, formatDuration, formatQuantity, selectSeriesClass, setChildren, setText, sumBy } from "./dom.js";

// An operation works while any controller serves it, so the longest lease counts.
function findRemainingMs(status, field, elapsedMs) {
  return Math.max(0, ...status.members.map((member) => Number(member.lease?.[field] ?? 0))) - elapsedMs;
}

function describeVerdict(status, loginsMs, dialsMs) {
  const voters = status.members.filter((member) => member.voter);
  const reachable = `${voters.filter((member) => member.reachable).length} of ${voters.length} voters are reachable`;
  const remedy = `${reachable}, and quorum needs ${Math.floor(voters.length / 2) + 1}. Restore a majority, or run holdfast cluster recover on a survivor.`;
  if (status.quorum) {
    const tolerance = status.failureTolerance;
    const advice = `${reachable}. ${tolerance > 0 ? `Quorum survives ${formatQuantity(tolerance, "more failure")}.` : "One more failure loses quorum."}`;
    const isComplete = status.members.every((member) => member.reachable && member.ready);
    return isComplete
      ? { severity: "good", headline: "The control plane is healthy", advice }
      : { severity: "warning", headline: "Quorum holds, but a controller is down or not ready", advice };
  }
  if (loginsMs > 0) {
    return { severity: "warning", headline: "Quorum is lost. Devices can still log in and connect.", advice: remedy, label: "Logins stop in", remainingMs: loginsMs };
  }
  if (dialsMs > 0) {
    return { severity: "critical", headline: "Logins have stopped. Existing sessions can still connect.", advice: remedy, label: "New circuits stop within", remainingMs: dialsMs };
  }
  return { severity: "critical", headline: "Logins and new circuits have stopped. Open circuits continue.", advice: remedy };
}

function renderVerdict({ severity, headline, advice, label, remainingMs }) {
  document.getElementById("verdict").className = severity;
  setText("headline", headline);
  setText("advice", advice);
  setChildren("countdown", label ? [createElement("span", "", label), createElement("strong", "", formatDuration(remainingMs))] : []);
  document.title = `${label ? `${label} ${formatDuration(remainingMs)}` : headline} · Holdfast`;
}

function createCapability(name, severity, state, detail) {
  return createElement("div", `panel capability ${severity}`,
    createElement("h2", "", name), createElement("strong", "", state), createElement("span", "muted", detail));
}

function createLeasedCapability(name, status, remainingMs, degradedDetail) {
  if (remainingMs <= 0) return createCapability(name, "critical", "Stopped", "No reachable controller has a lease");
  if (status.quorum) return createCapability(name, "good", "Working", `Would continue for ${Math.round(remainingMs / 60000) || "under 1"} min without quorum`);
  return createCapability(name, "warning", `Working for ${formatDuration(remainingMs)}`, degradedDetail);
}

// renderCountdown is called between polls too. elapsedMs is the age of status.
export function renderCountdown(status, elapsedMs) {
  const leaseElapsedMs = status.quorum ? 0 : elapsedMs;
  const loginsMs = findRemainingMs(status, "loginsStopInMs", leaseElapsedMs);
  const dialsMs = findRemainingMs(status, "dialsStopInMs", leaseElapsedMs);
  const circuitCount = sumBy(status.members, (member) => Number(member.circuitCount));
  renderVerdict(describeVerdict(status, loginsMs, dialsMs));
  setChildren("capabilities",
    createCapability("Open circuits", circuitCount > 0 ? "good" : "neutral", formatCount(circuitCount), "They need no controller to carry data"),
    createLeasedCapability("Logins", status, loginsMs, "Until the last lease ends"),
    createLeasedCapability("New circuits and lookups", status, dialsMs, "At most: each device needs a valid session"),
    status.quorum
      ? createCapability("Writes and enrollment", "good", "Working", `Failure tolerance ${status.failureTolerance}`)
      : createCapability("Writes and enrollment", "critical", "Refused", "holdfast block still works"));
}

const failureHeadlines = {
  DISCONNECTED: "No connection to holdfast console. The cluster's state is unknown.",
  UNAUTHENTICATED: "This identity is no longer accepted",
  PERMISSION_DENIED: "This identity is no longer an admin",
};

export function renderStatusFailure(error, elapsedMs) {
  renderVerdict({
    severity: "critical", headline: failureHeadlines[error.code] ?? "No controller answers this console", advice: error.message,
    label: elapsedMs === undefined ? "" : "Age of the data below", remainingMs: elapsedMs,
  });
  setChildren("capabilities");
}

function createStateBadge(member, status) {
  if (!member.lease) return member.reachable ? createBadge("neutral", `Seen by ${status.controller}`) : createBadge("critical", "Unreachable");
  if (!member.ready) return createBadge("warning", "Not ready");
  return Number(member.lease.loginsStopInMs) > 0 ? createBadge("good", "Serving") : createBadge("critical", "Logins stopped");
}

export function renderMembers(status) {
  const maxCircuitCount = Math.max(1, ...status.members.map((member) => Number(member.circuitCount)));
  const rows = status.members.map((member, index) => {
    const share = createSVG("svg", { class: `share ${selectSeriesClass(index)}`, width: 90, height: 8 },
      createSVG("rect", { width: (90 * member.circuitCount) / maxCircuitCount, height: 8, rx: 2 }));
    const role = member.leader ? "leader" : member.voter ? "" : "non-voter";
    const report = member.lease
      ? [formatDuration(member.lease.loginsStopInMs), formatCount(member.routerCount), [share, formatCount(member.circuitCount)]]
      : ["–", "–", "–"];
    return [
      [createElement("i", `swatch ${selectSeriesClass(index)}`), createElement("b", "", member.name), createElement("span", "muted", ` ${role}`)],
      member.region, createStateBadge(member, status), member.reachable ? member.index : "–", ...report,
    ];
  });
  setChildren("members", createTable(["Name", "Region", "State", "Index", "Login lease", "Routers", "Circuits owned"], rows));
  setText("members-note", `failure tolerance ${status.failureTolerance}`);
  setText("cluster", `cluster ${status.clusterId} · epoch ${status.clusterEpoch} · index ${status.index}`);
  // The verdict already reports the loss of quorum.
  const warnings = status.warnings.filter((warning) => !warning.startsWith("no quorum"));
  setChildren("warnings", warnings.map((warning) => createElement("li", "", warning)));
}
