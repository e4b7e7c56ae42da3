// The label and the severity of each state of a router, a service and a device.
import { createBadge } from "./dom.js";

const healthSeverities = { ROUTER_HEALTH_ONLINE: "good", ROUTER_HEALTH_DEGRADED: "warning", ROUTER_HEALTH_OFFLINE: "critical", ROUTER_HEALTH_ISOLATED: "critical" };

// selectRouterStyle takes a RouterSummary.
export const selectRouterStyle = ({ health, state }) => ({ severity: healthSeverities[health] ?? "neutral", label: state.charAt(0).toUpperCase() + state.slice(1) });

export const serviceStyles = {
  SERVICE_STATE_ONLINE: { severity: "good", label: "Online" },
  SERVICE_STATE_OFFLINE: { severity: "critical", label: "Offline" },
  SERVICE_STATE_NEVER_HOSTED: { severity: "neutral", label: "Never hosted" },
};

export function selectDeviceStyle({ online, stale, lastSeenMs }) {
  if (online) return { severity: "good", label: "Online" };
  if (stale) return { severity: "critical", label: "Lost with its router" };
  return Number(lastSeenMs) ? { severity: "critical", label: "Offline" } : { severity: "neutral", label: "Never seen" };
}

export const createStateBadge = ({ severity, label }) => createBadge(severity, label);
