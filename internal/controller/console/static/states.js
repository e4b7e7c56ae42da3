// The label and the severity of each state of a router, a service and a device.
import { createBadge } from "./dom.js";

export const healthStyles = {
  ROUTER_HEALTH_ONLINE: { severity: "good", label: "Online" },
  ROUTER_HEALTH_DEGRADED: { severity: "warning", label: "Degraded" },
  ROUTER_HEALTH_OFFLINE: { severity: "critical", label: "Offline" },
  ROUTER_HEALTH_ISOLATED: { severity: "critical", label: "Cut off" },
  ROUTER_HEALTH_NOT_ENROLLED: { severity: "neutral", label: "Not enrolled" },
};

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
