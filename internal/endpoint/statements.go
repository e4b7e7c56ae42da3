package endpoint

import (
	"errors"
	"slices"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
	"github.com/wirrin-logistics/holdfast/internal/auth/token"
	"github.com/wirrin-logistics/holdfast/internal/clock"
	"github.com/wirrin-logistics/holdfast/internal/endpoint/secure"
	"github.com/wirrin-logistics/holdfast/internal/ids"
	"github.com/wirrin-logistics/holdfast/internal/wire/protocol"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

const (
	// maxStatementSize exceeds the statement of any valid service.
	maxStatementSize = 576 << 10
	// maxPartialStatementCount bounds Listener.partialStatements. The oldest is dropped, and its ingress sends it again.
	maxPartialStatementCount = 32
)

// Ranges returns the newest addresses and ports that the listener knows of its service.
func (l *Listener) Ranges() (addresses, ports []string) {
	return l.ranges.GetAddresses(), l.ranges.GetPorts()
}

// CopyRanges returns the argument of AdoptRanges that restores the ranges, or nil.
func (l *Listener) CopyRanges() *wirev1.ServiceStatement { return l.ranges.CloneVT() }

// AdoptRanges takes a verified statement. The later expiry holds for the newer content, which is at least as current.
func (l *Listener) AdoptRanges(statement *wirev1.ServiceStatement) {
	expiryMs := max(statement.ExpiryMs, l.ranges.GetExpiryMs())
	if statement.Index >= l.ranges.GetIndex() {
		l.ranges = statement
	}
	l.ranges.ExpiryMs = expiryMs
}

// MeasureRangesLifetime returns the time until the addresses and ports expire. hasRanges is false if there are none.
func (l *Listener) MeasureRangesLifetime() (lifetime time.Duration, hasRanges bool) {
	if addresses, ports := l.Ranges(); len(addresses)+len(ports) == 0 {
		return 0, false
	}
	return time.UnixMilli(l.ranges.ExpiryMs).Sub(l.endpoint.trust.ClusterTime()), true
}

// checkRanges fails if the listener's addresses and ports may have been withdrawn 20 minutes ago.
func (l *Listener) checkRanges() error {
	if lifetime, hasRanges := l.MeasureRangesLifetime(); hasRanges && lifetime <= 0 {
		return apierror.New(apierror.Rejected, "no current controller has confirmed the addresses and ports of service=%q since index=%d", l.config.Service, l.ranges.Index)
	}
	return nil
}

// ApplyServiceStatement takes an encoded, signed statement that a router has added to a bind. It ignores an empty or invalid one.
func (l *Listener) ApplyServiceStatement(now clock.Instant, encoded []byte) {
	l.applyStatements(now, protocol.Path{}, &wirev1.CircuitMessage{ServiceStatement: encoded})
}

// applyStatements takes the statements of message, and reports false if one must be sent again.
func (l *Listener) applyStatements(now clock.Instant, path protocol.Path, message *wirev1.CircuitMessage) bool {
	if message.StatementFragment != nil {
		if message.ServiceStatement = l.addFragment(path, message.StatementFragment); message.ServiceStatement == nil {
			return false
		}
	}
	err := errors.Join(l.applyServiceStatement(message.ServiceStatement), l.endpoint.applyAttributeStatement(now, message.AttributeStatement))
	if errors.Is(err, apierror.UnknownKey) {
		l.endpoint.requestKeyRefresh(now)
		return false
	}
	return len(message.ServiceStatement) == 0 || l.service != 0
}

// partialStatement holds the fragments that have arrived on path.
type partialStatement struct {
	path    protocol.Path
	encoded []byte
}

// addFragment returns the statement that fragment completes, or nil.
func (l *Listener) addFragment(path protocol.Path, fragment *wirev1.StatementFragment) []byte {
	var encoded []byte
	if index := slices.IndexFunc(l.partialStatements, func(held partialStatement) bool { return held.path == path }); index >= 0 {
		if fragment.Offset != 0 {
			encoded = l.partialStatements[index].encoded
		}
		l.partialStatements = slices.Delete(l.partialStatements, index, index+1)
	}
	if fragment.TotalSize > maxStatementSize || fragment.Offset != uint32(len(encoded)) {
		return nil
	}
	if encoded = append(encoded, fragment.Data...); len(encoded) >= int(fragment.TotalSize) {
		return encoded
	}
	l.partialStatements = append(l.partialStatements[max(0, len(l.partialStatements)+1-maxPartialStatementCount):], partialStatement{path, encoded})
	return nil
}

func (l *Listener) applyServiceStatement(encoded []byte) error {
	claimed := new(wirev1.ServiceStatement)
	isOwn := secure.ParseUnverified(encoded, claimed) && ids.Service(claimed.ServiceId) == l.service
	if !isOwn || (claimed.Index <= l.ranges.GetIndex() && claimed.ExpiryMs <= l.ranges.GetExpiryMs()) {
		return nil
	}
	statement, err := secure.VerifyStatement(l.endpoint.trust, encoded, token.VerifyServiceStatement)
	if statement != nil {
		l.AdoptRanges(statement)
		if l.config.HandleRanges != nil {
			l.config.HandleRanges()
		}
	}
	return err
}
