package binder

import (
	"crypto/ed25519"
	"errors"
	"slices"

	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
	"github.com/wirrin-logistics/holdfast/internal/ids"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

// A listener's handshake key ends with its process. Its checkpoint lets the next process of the same boot
// serve as its successor, under the statement and the tickets that controllers have issued for it.

// checkpointVersion is ListenerCheckpoint.format_version.
const checkpointVersion = 1

// checkpointState is a Listener's part in that.
type checkpointState struct {
	// predecessor is the binding of the checkpoint that the listener has started from, or 0.
	predecessor ids.Binding
	// signedBinding is the binding that the last accepted statement names, or 0.
	signedBinding ids.Binding
	// saved is the last argument of SaveCheckpoint, and at first ListenOptions.Checkpoint.
	saved *wirev1.ListenerCheckpoint
}

func (l *Listener) loadCheckpoint() {
	if l.saved = l.options.Checkpoint; l.saved.GetFormatVersion() != checkpointVersion {
		return
	}
	l.predecessor = ids.Binding(l.saved.Binding)
	l.binder.savedTrusts = append(l.binder.savedTrusts, l.saved.Trust)
}

// restoreTrust uses a checkpoint only once a router has found no controller.
func (binder *Binder) restoreTrust() {
	err := binder.session.KeysError()
	trust := binder.endpoint.Trust()
	if errors.Is(err, apierror.Unavailable) || errors.Is(err, apierror.NotReady) {
		for _, saved := range binder.savedTrusts {
			binder.isStale = trust.Restore(saved) || binder.isStale
		}
		binder.savedTrusts = nil
	} else if len(binder.savedTrusts) > 0 && trust.IsValid() {
		binder.savedTrusts = nil
	}
}

// isPredecessor reports whether statement is that of the checkpoint's listener.
func (l *Listener) isPredecessor(statement *wirev1.ListenerStatement) bool {
	return l.predecessor != 0 && ids.Binding(statement.Binding) == l.predecessor && l.binder.identity.Credentials().PublicKey().Equal(ed25519.PublicKey(statement.HostKey))
}

// adoptSavedRanges keeps statement from undoing a later change that an earlier process knew of. It may be the
// predecessor's, or come from a controller that is behind.
func (l *Listener) adoptSavedRanges(statement *wirev1.ListenerStatement) {
	saved := l.options.Checkpoint
	// The indexes of another cluster do not compare.
	isComparable := l.isPredecessor(statement) || saved.GetClusterId() == l.binder.identity.Credentials().ClusterID
	if ranges := saved.GetRanges(); isComparable && ranges.GetIndex() > statement.Index {
		l.endpoint.AdoptRanges(ranges.CloneVT())
	}
}

// discardCheckpoint follows a revocation, which a restart must not undo.
func (l *Listener) discardCheckpoint() {
	l.predecessor, l.signedBinding = 0, 0
	if l.saved != nil && l.options.SaveCheckpoint != nil {
		l.options.SaveCheckpoint(nil)
	}
	l.saved = nil
}

// saveCheckpoint does nothing unless the keys, the time, the binding or the ranges have changed.
func (l *Listener) saveCheckpoint() {
	if l.signedBinding == 0 || l.options.SaveCheckpoint == nil {
		return
	}
	next := &wirev1.ListenerCheckpoint{
		FormatVersion: checkpointVersion, Trust: l.binder.endpoint.Trust().NewCheckpoint(), Binding: uint64(l.signedBinding), Ranges: l.endpoint.CopyRanges(),
		ClusterId: l.binder.identity.Credentials().ClusterID,
	}
	hasSameRanges := slices.Equal(next.Ranges.GetAddresses(), l.saved.GetRanges().GetAddresses()) && slices.Equal(next.Ranges.GetPorts(), l.saved.GetRanges().GetPorts())
	if !hasSameRanges || next.Binding != l.saved.GetBinding() || next.Trust.GetBootTimeNs() != l.saved.GetTrust().GetBootTimeNs() {
		l.saved = next
		l.options.SaveCheckpoint(next)
	}
}
