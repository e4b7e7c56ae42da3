package transport

// A controller with an empty disk refuses the removed controllers that its credentials file lists. But a restore or a
// recovery can undo a removal, and only the controller that was removed may be left to say so. Its word counts if it shows
// a later cluster epoch than that of the list, and no other controller has data that could contradict it.

import (
	"bytes"
	"slices"
	"time"

	peerv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/peer/v1"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

// discoveryTimeout covers the replacement of a silent connection to a controller that runs.
const discoveryTimeout = idleTimeout + dialTimeout

// isRemoved reports whether issuerKey is that of a removed controller, by committed state or else by the credentials file. It requires mutex.
func (t *Transport) isRemoved(issuerKey []byte) bool {
	isIssuer := func(key []byte) bool { return bytes.Equal(key, issuerKey) }
	return slices.ContainsFunc(t.credentials.Load().RevokedIssuers, isIssuer) ||
		!t.mayHaveUndoneRemovals && slices.ContainsFunc(t.options.Credentials.RevokedIssuers, isIssuer)
}

// observePeerData takes each Status of an accepted controller.
func (t *Transport) observePeerData(status *peerv1.Status) {
	if t.options.Joining && status.GetIndex() > 0 {
		t.mutex.Lock()
		defer t.mutex.Unlock()
		t.peerDataSeenAt = time.Now()
	}
}

// observeRefusedEpoch takes the cluster epoch of a controller that is no known member.
func (t *Transport) observeRefusedEpoch(epoch *wirev1.ClusterEpoch) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	isLater := epoch.GetNumber() > t.options.Credentials.RevocationEpoch
	if t.joining && !t.mayHaveUndoneRemovals && isLater && time.Since(t.peerDataSeenAt) >= discoveryTimeout {
		t.mayHaveUndoneRemovals = true
		t.options.Logger.Warn("accepting removed controllers, because one shows a later cluster epoch and no other controller with data answers", "cluster_epoch", epoch.GetNumber())
	}
}
