package protocol

import "time"

// These are the timers that two nodes share. TestTimerInequalities states how they depend on each other.
const (
	// MaxBackgroundDelay is the longest wait of a background frame for another that shares its write, at one hop.
	MaxBackgroundDelay = 400 * time.Millisecond
	// StatusInterval is the time between a controller's statuses to one router.
	StatusInterval = 500 * time.Millisecond
	// HeartbeatInterval is the time between a router's heartbeats to one controller.
	HeartbeatInterval = time.Second
	// ReportInterval is the longest wait of an opened circuit, or of an egress's
	// new access, before it is sent to a controller.
	ReportInterval = 400 * time.Millisecond
	// LogSyncInterval is the longest time between two syncs of a controller's access log.
	LogSyncInterval = time.Second
	// LogReplayWindow is how long an ingress keeps the opens and ends that its owner has
	// acknowledged, to repeat them if that owner fails before it has synced them.
	LogReplayWindow = 5 * time.Second
	// CloseTimeout is the least silence after which a link or control connection is closed.
	CloseTimeout = 5 * time.Second

	// DeviceKeepalive is the longest time in which a device with a stream sends nothing to its router.
	DeviceKeepalive = 10 * time.Second
	// IdleKeepalive replaces it for a device without one, and keeps a NAT's mapping with a timeout of a minute.
	IdleKeepalive = 55 * time.Second
	// MaxKeepalive is the longest that a router grants.
	MaxKeepalive = 80 * time.Second
	// DeviceCloseTimeout is how long a device keeps its connection to a silent router. Others are tried long before.
	DeviceCloseTimeout = 8 * time.Second
	// KeepaliveGrace is how late a device's keepalive may be before its router disconnects it.
	KeepaliveGrace = 6 * time.Second
	// ResumeTimeout is how long after the last sign of a client its host keeps
	// a stream that has no circuit, unless Service.resume_timeout_ms extends that, to at most MaxResumeTimeout.
	ResumeTimeout    = 26 * time.Second
	MaxResumeTimeout = time.Hour

	// IdleMoveTimeout is the longest wait of an idle stream's resumption for spare capacity at its new ingress. It then competes with new opens.
	IdleMoveTimeout = 13 * time.Second

	// AuditInterval is the longest time between two audits of one ingress by one listener.
	AuditInterval = 20 * time.Second
	// AuditTimeout is how long an ingress or a listener keeps a circuit that
	// neither an audit nor a frame has confirmed, and a listener the streams of an ingress that has failed.
	AuditTimeout = 50 * time.Second
	// EgressRetention is how long a ticket goes on listing an egress that is offline.
	EgressRetention = 5 * time.Second

	// KeySetLifetime is how long an endpoint trusts signing keys that no controller has confirmed.
	KeySetLifetime = 20 * time.Minute
	// KeySetRefreshInterval is the longest time between a host's requests for
	// cluster time and signing keys, and between its repetitions of a bind.
	KeySetRefreshInterval = 4 * time.Minute
)

// ComputeResumeExtension returns how much longer than by default both ends keep a stream without a circuit.
func ComputeResumeExtension(resumeTimeoutMs uint32) time.Duration {
	return max(0, min(time.Duration(resumeTimeoutMs)*time.Millisecond, MaxResumeTimeout)-ResumeTimeout)
}

// MaxBeaconAge bounds how long a router can replay a login proof. It is twice
// the longest keepalive interval, at which a device hears a new beacon.
const MaxBeaconAge = 2 * time.Minute
