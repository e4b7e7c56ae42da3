package relay

import (
	"net"
	"net/netip"
	"slices"
	"time"
)

func isUnreachable(err error) bool { return isPortUnreachable(err) || isHostUnreachable(err) }

// handleICMPError reports false if err is none. Otherwise it may move the flow to another server, or fail it.
func (f *datagramFlow) handleICMPError(err error) bool {
	if !isUnreachable(err) {
		return false
	}
	errorCount := clearErrorQueue(f.getSocket())
	if f.unreachableSince.IsZero() {
		f.unreachableSince = time.Now()
	}
	// A route that fails briefly must not end a session.
	if isHostUnreachable(err) && f.hasReplied && time.Since(f.unreachableSince) < unreachableGrace {
		return true
	}
	if f.server.IsValid() {
		f.backend.servers.recordVerdict(f.server, verdictUnreachable)
	}
	f.unreachable = append(f.unreachable, f.server)
	canRepeat := f.canRepeatDatagrams()
	if canRepeat {
		f.holdRefused()
	}
	if f.connectAny(f.listOtherServers()) != nil {
		f.fail(err)
	} else if canRepeat {
		f.countRefusals(errorCount)
	}
	return true
}

// listOtherServers returns the servers to which the flow may move, the most promising first.
func (f *datagramFlow) listOtherServers() []netip.AddrPort {
	return slices.DeleteFunc(slices.Clone(f.backend.servers.rankServers(f.servers)), func(server netip.AddrPort) bool {
		return server == f.server || slices.Contains(f.unreachable, server)
	})
}

// reviewSilence may move the flow before it sends payload. Silence alone proves nothing, because some servers
// only receive. So a flow leaves a silent server only if its name has lost that address, or a client repeats a request.
func (f *datagramFlow) reviewSilence(payload []byte) {
	silence, history := f.reviewName(), f.backend.servers
	switch {
	case f.origin != nil:
		if silence >= minRepeatDelay {
			history.recordVerdict(f.server, verdictSilent)
			f.continueTrial()
		}
	case f.isServerTrusted(silence):
	case history.recordRequest(f.caller, f.server, payload) && history.getVerdict(f.server) != verdictSilent:
		history.recordVerdict(f.server, verdictSilent)
		f.startTrial()
	}
}

// startTrial does nothing if every other server has failed.
func (f *datagramFlow) startTrial() {
	origin := &trialOrigin{socket: f.getSocket(), attempt: f.attempt}
	if f.origin = origin; !f.connectUntried() {
		f.origin = nil
		return
	}
	time.AfterFunc(minRepeatDelay, func() {
		f.mutex.Lock()
		defer f.mutex.Unlock()
		origin.releaseHeld()
	})
}

// reviewName returns for how long the flow has sent without a reply, and resolves its target's name again if that is long.
func (f *datagramFlow) reviewName() (silence time.Duration) {
	if !f.unansweredSince.IsZero() {
		silence = time.Since(f.unansweredSince)
	}
	if f.servers != nil && silence >= silenceLimit && time.Since(f.resolvedAt) >= silenceLimit {
		f.resolvedAt = time.Now()
		go f.resolveAgain()
	}
	return silence
}

// isServerTrusted reports whether even a repeated request would start no trial.
func (f *datagramFlow) isServerTrusted(silence time.Duration) bool {
	return len(f.servers) < 2 || f.hasReplied && silence < silenceLimit
}

// connectUntried moves the flow to a server that has not failed, and reports false if there is none.
func (f *datagramFlow) connectUntried() bool {
	return f.connectAny(slices.DeleteFunc(f.listOtherServers(), func(server netip.AddrPort) bool {
		return f.backend.servers.getVerdict(server) >= verdictSilent
	})) == nil
}

// continueTrial tries the next server, or ends the trial at the server that a new flow would start with.
func (f *datagramFlow) continueTrial() {
	if f.connectUntried() {
		return
	}
	if first := f.backend.servers.rankServers(f.servers)[0]; first != f.server && !slices.Contains(f.unreachable, first) {
		_ = f.connect(first)
	}
	f.closeOrigin()
}

// writeToOrigin reports false unless a trial has had its datagram. A server that only receives thus misses no other.
func (f *datagramFlow) writeToOrigin(payload []byte) bool {
	origin := f.origin
	if origin == nil || f.unansweredSince.IsZero() {
		return false
	}
	if !f.backend.flows.touch(f, origin.socket) {
		f.closeOrigin()
		return false
	}
	// The origin's retained datagrams are no longer all of the flow's.
	origin.retained, origin.retainedSize = nil, maxRetainedSize+1
	if origin.heldSize = addRetainedSize(origin.heldSize, payload); !origin.isReleased && origin.heldSize <= maxRetainedSize {
		origin.held = append(origin.held, slices.Clone(payload))
		return true
	}
	origin.releaseHeld()
	if _, err := origin.socket.Write(slices.Concat(origin.header, payload)); err != nil {
		f.closeOrigin()
		return false
	}
	return true
}

func (f *datagramFlow) isOriginSocket(socket net.Conn) bool {
	return f.origin != nil && f.origin.socket == socket
}

// handleOriginError takes the failure of a socket that the flow has left, and reports false if a trial may still return to it.
func (f *datagramFlow) handleOriginError(socket net.Conn, err error) (isDone bool) {
	if !f.isOriginSocket(socket) {
		return true
	}
	if isUnreachable(err) {
		// The next datagram repeats an ICMP error.
		clearErrorQueue(socket)
		return false
	}
	f.closeOrigin()
	return true
}

func (f *datagramFlow) closeOrigin() {
	if f.origin != nil {
		f.origin.releaseHeld()
		f.closeSocket(f.origin.socket)
		f.origin = nil
	}
}

// resolveAgain moves a flow that is still unanswered if its target's name no longer has the server's address.
func (f *datagramFlow) resolveAgain() {
	servers, err := f.backend.resolveServers(f.ctx, f.target)
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if err != nil || f.ctx.Err() != nil {
		return
	}
	if f.servers = servers; !f.unansweredSince.IsZero() && !slices.Contains(servers, f.server) {
		_ = f.connectAny(f.listOtherServers())
	}
}
