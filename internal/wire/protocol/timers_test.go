package protocol

import (
	"testing"
	"time"
)

func TestTimerInequalities(t *testing.T) {
	const roundTrip = 250 * time.Millisecond
	backgroundRoundTrip := 2 * (MaxPathLength + 1) * MaxBackgroundDelay
	for _, inequality := range []struct {
		reason          string
		lesser, greater time.Duration
	}{
		{"an open reaches its owner within 500 ms", ReportInterval, 500 * time.Millisecond},
		{"a revocation stops new connects within 2 s", StatusInterval + 2*roundTrip, 2 * time.Second},
		{"heartbeats keep a control connection open", 3 * HeartbeatInterval, CloseTimeout},
		{"an ingress repeats all that a silent owner had not synced", LogSyncInterval + 3*HeartbeatInterval, LogReplayWindow},
		{"a circuit survives one lost audit", 2*AuditInterval + backgroundRoundTrip, AuditTimeout},
		{"a closed circuit is gone everywhere within 60 s", AuditTimeout + CloseTimeout, time.Minute},
		{"a vanished client is reported within 30 s", ResumeTimeout + 2*HeartbeatInterval, 30 * time.Second},
		{"an idle device notices a silent ingress before its hosts give up", DeviceKeepalive + KeepaliveGrace, ResumeTimeout},
		{"an idle stream moves before its host gives up a dead ingress", DeviceKeepalive + KeepaliveGrace + IdleMoveTimeout, AuditTimeout},
		{"an idle stream moves before a live former ingress has its host reset it", IdleMoveTimeout + KeepaliveGrace, ResumeTimeout},
		{"it does so even if only a keepalive shows the device that it has lost that ingress", DeviceKeepalive + 2*HeartbeatInterval + IdleMoveTimeout, ResumeTimeout},
		{"an idle device pings within a minute", IdleKeepalive + KeepaliveGrace/3, time.Minute},
		{"an idle device that has vanished is offline within 90 s", MaxKeepalive + KeepaliveGrace + 2*HeartbeatInterval, 90 * time.Second},
		{"a host confirms its keys several times before they expire", 4 * KeySetRefreshInterval, KeySetLifetime},
	} {
		if inequality.lesser >= inequality.greater {
			t.Errorf("%s: %s is not less than %s", inequality.reason, inequality.lesser, inequality.greater)
		}
	}
	if MaxSegmentSize+MaxHeaderSize > MaxDataFrameSize {
		t.Errorf("a segment and its header exceed MaxDataFrameSize=%d", MaxDataFrameSize)
	}
}
