// The banner and the tab's title: whether devices can connect, and the next step if they cannot.
import { createElement, createProse, formatDuration, formatQuantity, setChildren, setKey } from "./dom.js";
import { readVerdict } from "./parts.js";

const createFinding = (key, ...sentences) => setKey(key, createElement("p", "", createProse(sentences.filter(Boolean).join(" "))));
const createDetails = (summary, ...children) => setKey(summary, createElement("details", "", createElement("summary", "", summary), children));
const runbookReference = "The runbook is `docs/runbook-lost-region.md`.";

// assessCluster combines status, whose age is elapsedMs, with network, which is undefined unless it is current.
export function assessCluster(status, network, elapsedMs) {
  // An operation works while any controller that a router reaches serves it, so the longest of those leases counts.
  const isLeaseRenewed = status.quorum && !status.stranded?.isEveryRouter;
  const leases = status.stranded?.isEveryRouter ? [status.lease] : status.members.map((member) => member.lease);
  const findRemainingMs = (field) => Math.max(0, ...leases.map((lease) => Number(lease?.[field] ?? 0))) - (isLeaseRenewed ? 0 : elapsedMs);
  const voters = status.members.filter((member) => member.voter || member.hasLostVote);
  const reachableCount = voters.filter((member) => member.voter && member.reachable).length;
  const majorityCount = Math.floor(voters.length / 2) + 1;
  const isMinority = !status.quorum && reachableCount < majorityCount;
  const hasNoRouters = network?.connectivity.state === "CONNECTIVITY_STATE_NO_ROUTERS";
  const outage = hasNoRouters ? network.connectivity.summary : status.outage && `${status.outage}.`;
  return {
    status, network, outage, isMinority, majorityCount, isLeaseRenewed,
    // isCutOff means that the outage may be only in the view of these controllers, behind a partition.
    isCutOff: isMinority && Boolean(status.outage),
    reachability: `${reachableCount} of ${formatQuantity(voters.length, "voter")} ${reachableCount === 1 ? "is" : "are"} reachable`,
    loginsMs: findRemainingMs("loginsStopInMs"),
    dialsMs: findRemainingMs("dialsStopInMs"),
  };
}

const listSurvivors = (status) => status.members.filter((member) => member.reachable).map((member) => member.name);

function createRecoveryAdvice() {
  return createDetails("Before a forced recovery", createElement("ol", "", [
    "Make sure that every other controller is off and stays off. Unreachable is not off: a majority behind a partition still accepts writes.",
    "Recovery loses every write that no survivor holds, and cannot be undone. Save the state first with `holdfast backup --out FILE`.",
  ].map((step) => createElement("li", "", createProse(step)))));
}

function listControllerFindings({ status, network, isMinority, isCutOff, reachability, majorityCount }) {
  if (status.quorum) {
    const tolerance = status.failureTolerance;
    return createFinding("quorum", `${reachability}.`, tolerance > 0 ? `Quorum survives ${formatQuantity(tolerance, "more failure")}.` : "One more failure loses quorum.", status.nextStep);
  }
  if (!isMinority) return createFinding("quorum", `${reachability}, but there is no quorum.`, status.nextStep);
  return [
    (isCutOff || network?.faultyRouterCount > 0) && setKey("caveat", createElement("p", "caveat", `This console reaches only ${listSurvivors(status).join(", ")}. `,
      "If the other controllers run behind a partition, routers and devices that appear offline here may be working there.")),
    createFinding("quorum", `${reachability}, and quorum needs ${majorityCount}.`, status.nextStep),
    createRecoveryAdvice(),
  ];
}

function listNetworkFindings({ status, network, outage }) {
  // The majority takes a stranded router for offline, so its advice does not apply.
  const { routers, controllers, isEveryRouter } = status.stranded ?? {};
  const strandedFinding = routers && createFinding("stranded", `${formatQuantity(routers.length, "router")} can reach only ${controllers.join(", ")}, without quorum.`,
    "An admin must restore the network between the controllers, or between those routers and the majority.");
  const hasOtherFault = !isEveryRouter && network?.faultyRouters?.some(({ name }) => !routers?.includes(name));
  return [strandedFinding, (!routers || hasOtherFault) && listRouterFindings(network, outage)];
}

function listRouterFindings(network, outage) {
  const { state, summary, nextStep } = network?.connectivity ?? {};
  const isPartial = state === "CONNECTIVITY_STATE_PARTIAL";
  if (outage) return createFinding("routers", outage, !isPartial && nextStep);
  return network?.verdict?.nextStep && createFinding("routers", summary, network.verdict.nextStep);
}

function describeHeadline({ status, network, outage, isMinority, isCutOff, loginsMs, dialsMs }) {
  const createCritical = (headline) => ({ severity: "critical", headline });
  if (isCutOff) return createCritical("Devices may be unable to connect: this console sees no quorum and no path between routers");
  if (status.isOutageUnconfirmed) return createCritical("Devices may be unable to connect");
  if (outage) return createCritical(network?.verdict?.severity === "SEVERITY_CRITICAL" ? network.verdict.headline : "Devices cannot connect");
  if (dialsMs <= 0) return createCritical("Devices cannot connect: logins and new circuits have stopped. Open circuits continue.");
  if (loginsMs <= 0) return createCritical("Logins have stopped. Only devices with a session can connect.");
  if (status.stranded) {
    const subject = `Routers reach only controllers without quorum: ${formatQuantity(status.stranded.routers.length, "router")}`;
    return Number(status.stranded.lease?.loginsStopInMs ?? 0) > 0 ? { severity: "warning", headline: `${subject}, where logins will stop` } : createCritical(`${subject}, where logins have stopped`);
  }
  const needsOperator = isMinority || status.members.some((member) => member.suspension || member.diskStalled);
  const quorumPrefix = status.quorum ? "" : needsOperator ? "Quorum is lost. " : "Waiting for quorum. ";
  if (!network?.verdict) return { severity: status.quorum ? "neutral" : "warning", headline: `${quorumPrefix}The state of routers and services is not known yet.` };

  const { severity, headline } = readVerdict(network.verdict);
  if (!status.quorum) return { severity: severity === "good" ? "warning" : severity, headline: `${quorumPrefix}${headline.replace("Devices can ", "Devices can still ")}.` };
  const hasFaultyController = severity === "good" && status.members.some((member) => !member.reachable || !member.ready);
  return hasFaultyController ? { severity: "warning", headline: `${headline}, but a controller is down or not ready` } : { severity, headline };
}

function describeCountdown({ isLeaseRenewed, loginsMs, dialsMs }) {
  if (isLeaseRenewed || dialsMs <= 0) return undefined;
  return loginsMs > 0 ? { label: "Logins stop in", valueMs: loginsMs } : { label: "New circuits stop within", valueMs: dialsMs };
}

// describeCluster takes the result of assessCluster.
export function describeCluster(assessment) {
  const countdown = describeCountdown(assessment);
  const { severity, headline } = describeHeadline(assessment);
  const title = countdown ? `${formatDuration(countdown.valueMs)} · ${headline}` : headline;
  return { severity, headline, title, countdown, findings: [listNetworkFindings(assessment), listControllerFindings(assessment)] };
}

const failureDescriptions = {
  DISCONNECTED: ["No connection to holdfast console", "The command has ended, or its forwarded port has closed. Run `holdfast console` again, and open the link that it prints. This says nothing about the network."],
  SIGNED_OUT: ["This tab is signed out", "`holdfast console` was restarted. Open the latest link that it printed. This says nothing about the network."],
  UNAUTHENTICATED: ["This identity is no longer accepted", "Staff can run `holdfast login --oidc`. Otherwise ask an admin whether the identity is blocked or must enroll again."],
  PERMISSION_DENIED: ["This identity may no longer read the console", "Ask an admin whether it is blocked, or has lost the role viewer or helpdesk."],
};
const noControllerDescription = [
  "No controller answers: devices may be unable to connect",
  "Check this machine's network first. If the controllers are down, open circuits continue and logins fail: an admin should start any one of them, and then a majority. " +
  `If none can be started, restore a backup. ${runbookReference} This page keeps trying.`,
];

// describeFailure takes the error of the status request, and the age of the last status, if any.
export function describeFailure(error, elapsedMs) {
  const [headline, advice] = failureDescriptions[error.code] ?? noControllerDescription;
  return {
    severity: "critical", headline, title: headline,
    countdown: elapsedMs !== undefined && { label: "Age of the data below", valueMs: elapsedMs },
    findings: [createFinding("failure", advice), createDetails("Technical details", createElement("p", "", `${error.code}: ${error.message}`))],
  };
}

// renderBanner puts pageName, if any, first in the title, so that tabs and history entries differ.
export function renderBanner({ severity, headline, title, findings, countdown }, pageName) {
  document.getElementById("banner").className = severity;
  setChildren("headline", headline);
  setChildren("findings", findings);
  setChildren("countdown", countdown && [createElement("span", "", countdown.label), createElement("strong", "", formatDuration(countdown.valueMs))]);
  document.title = [pageName, title, "Holdfast"].filter(Boolean).join(" · ");
}
