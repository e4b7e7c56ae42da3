package dataplane

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/clock"
	"github.com/wirrin-logistics/holdfast/internal/wire/protocol"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

// site is the clients of routers 1 and 2, with the traffic of a shift change: a dial every 20 s from
// each, which it closes after some seconds, and one request a second on the streams of a fifth of them.
type site struct {
	*script
	exchanges []*exchange
	dials     []*transfer
	// frameCounts counts the frames that devices and routers send, by sender and cause.
	frameCounts map[string]int
}

// exchange is a stream whose host repeats each request.
type exchange struct {
	*transfer
	sentAt clock.Instant
	// longestWait is the longest time from a request to its reply, or to now.
	longestWait time.Duration
}

const (
	siteHostCount    = 40
	siteDialInterval = 20 * time.Second
	exchangeSize     = 64
)

func newSite(t *testing.T, deviceCount int) *site {
	s := &site{frameCounts: map[string]int{}, script: newScript(t, addClients(deviceCount-1), addHosts(siteHostCount-1))}
	s.disableLoadCheck()
	for _, p := range s.processes {
		if p.controller == nil {
			p.filter = func(conn *connection, sent frame) {
				s.frameCounts[classifyFrame(conn, &sent)]++
				conn.queue(sent)
			}
		}
	}
	for index, client := range s.clients {
		s.schedule(s.drawDuration(0, 3*time.Second), func() {
			opened := client.dial("alpha", idlePattern)
			if index%5 == 0 {
				s.schedule(s.drawDuration(time.Second, 2*time.Second), func() { s.startExchange(opened) })
			}
		})
	}
	s.runFor(6 * time.Second)
	s.startDials()
	s.runFor(10 * time.Second)
	return s
}

func (s *site) startDials() {
	started := drawItem(s.world, s.clients...).dial("alpha", keptRequestPattern)
	s.dials = append(s.dials, started)
	var closeOnceOpen func()
	closeOnceOpen = func() {
		if started.dialedAt == 0 {
			s.schedule(time.Second, closeOnceOpen)
		} else if started.dialError == nil {
			started.closeStream()
		}
	}
	s.schedule(s.drawDuration(time.Second, 6*time.Second), closeOnceOpen)
	s.schedule(time.Duration(s.random.ExpFloat64()*float64(siteDialInterval)/float64(len(s.clients))), s.startDials)
}

func (s *site) startExchange(opened *transfer) {
	added := &exchange{transfer: opened}
	s.exchanges = append(s.exchanges, added)
	for _, end := range append([]*streamEnd{opened.client}, opened.hosts...) {
		end.stream.Observer = exchangeObserver{added, end}
	}
	var sendRequest func()
	sendRequest = func() {
		if added.recordWait(); added.sentAt == 0 {
			added.sentAt = s.now
			opened.client.write(exchangeSize)
		}
		s.schedule(time.Second, sendRequest)
	}
	sendRequest()
}

func (e *exchange) recordWait() {
	if e.sentAt != 0 {
		e.longestWait = max(e.longestWait, e.client.owner.now.Sub(e.sentAt))
	}
}

// exchangeObserver acts after each read at one end of an exchange.
type exchangeObserver struct {
	*exchange
	end *streamEnd
}

func (o exchangeObserver) HandleChange() {
	o.end.owner.runAfter(0, func(now clock.Instant) {
		switch o.end.pump(now); {
		case o.end != o.client && o.end.readSize > o.end.queuedSize:
			o.end.write(o.end.readSize - o.end.queuedSize)
		case o.end == o.client && o.end.readSize == o.end.queuedSize:
			o.recordWait()
			o.sentAt = 0
		}
	})
}

type role string

const (
	roleClient     role = "client"
	roleIngress    role = "ingress"
	roleTransit    role = "transit"
	roleEgress     role = "egress"
	roleHost       role = "host"
	roleController role = "controller"
)

func (p *process) findRole() role {
	switch {
	case p.controller != nil:
		return roleController
	case p.device != nil && slices.Contains(p.hosts, p.device):
		return roleHost
	case p.device != nil:
		return roleClient
	case p.router.isTransit():
		return roleTransit
	case p.router.id <= 2:
		return roleIngress
	}
	return roleEgress
}

func classifyFrame(conn *connection, sent *frame) string {
	role := string(conn.owner.findRole())
	var body any
	var header protocol.Header
	var channel protocol.ChannelHeader
	switch {
	case sent.kind == protocol.FrameHeartbeat:
		return role + " heartbeat"
	case sent.kind == protocol.FrameChannel:
		if must(channel.Parse(sent.payload)); channel.IsOpen {
			return fmt.Sprint(role, " open is_repeat=", channel.IsRepeat)
		}
	case sent.kind == protocol.FrameRouted:
		message := new(wirev1.CircuitMessage)
		switch encoded := must(header.Parse(sent.payload)); header.Kind {
		case protocol.KindMessage:
			check(message.UnmarshalVT(encoded))
			if body = message.Body; body == nil {
				return role + " notice"
			}
		case protocol.KindUnreachable:
			return role + " unreachable"
		case protocol.KindOpen:
			return role + " open"
		case protocol.KindSegment:
		}
	case conn.owner.device != nil:
		message := new(wirev1.DeviceMessage)
		check(message.UnmarshalVT(sent.payload))
		body = message.Body
	case conn.peer.owner.device != nil:
		message := new(wirev1.EdgeMessage)
		check(message.UnmarshalVT(sent.payload))
		body = message.Body
	default:
		return role + " control"
	}
	if body != nil {
		_, name, _ := strings.Cut(fmt.Sprintf("%T", body), "_")
		return role + " " + name
	}
	return fmt.Sprintf("%s segment flags=%#x", role, uint8(sent.flags&(protocol.FlagUrgent|protocol.FlagRepair|protocol.FlagPing)))
}

// countFrames runs for duration, and returns the frames of that time by cause.
func (s *site) countFrames(duration time.Duration) map[string]int {
	clear(s.frameCounts)
	s.runFor(duration)
	return maps.Clone(s.frameCounts)
}

// compareFrames returns the frames of late over those of usual, and names the causes that have added over 2%.
func compareFrames(usual, late map[string]int) (ratio float64, causes string) {
	usualTotal, lateTotal := 0, 0
	for _, count := range usual {
		usualTotal += count
	}
	for _, cause := range slices.Sorted(maps.Keys(late)) {
		lateTotal += late[cause]
		isForwarded := strings.HasPrefix(cause, "transit segment") || strings.HasPrefix(cause, "egress segment")
		if added := late[cause] - usual[cause]; 50*added > usualTotal && !isForwarded {
			causes += fmt.Sprintf(" %s +%d%%;", cause, 100*added/usualTotal)
		}
	}
	return float64(lateTotal) / float64(usualTotal), causes
}

const (
	siteDeviceCount = 300
	// The onset of lateness has a limit of its own, because each device probes once before anything has shown that answers are late.
	onsetDuration, steadyDuration = 3 * time.Second, 7 * time.Second
	// These ratios include the separate acknowledgments of late replies, and the moves from routers that are slow.
	maxOnsetRatio, maxSteadyRatio = 3.2, 2.5
)

// newLateSite returns a site in which the processes with roles have just become late.
func newLateSite(t *testing.T, delay time.Duration, roles ...role) *site {
	s := newSite(t, siteDeviceCount)
	for _, p := range s.listProcesses(func(p *process) bool { return slices.Contains(roles, p.findRole()) }) {
		p.stallRepeatedly(delay)
	}
	return s
}

func TestLatenessAddsBoundedShareOfFrames(t *testing.T) {
	onTime := newSite(t, siteDeviceCount)
	usualOnset, usualSteady := onTime.countFrames(onsetDuration), onTime.countFrames(steadyDuration)
	short, long := []time.Duration{20 * time.Millisecond, 80 * time.Millisecond}, 400*time.Millisecond
	for _, late := range []struct {
		roles  []role
		delays []time.Duration
	}{
		{[]role{roleClient, roleIngress, roleTransit, roleEgress, roleHost}, short},
		{[]role{roleIngress, roleTransit, roleEgress}, short},
		{[]role{roleTransit}, short},
		{[]role{roleIngress}, short},
		{[]role{roleHost}, append(short, long)},
	} {
		for _, delay := range late.delays {
			t.Run(fmt.Sprintf("%s/delay=%s", late.roles, delay), func(t *testing.T) {
				s := newLateSite(t, delay, late.roles...)
				onsetRatio, onsetCauses := compareFrames(usualOnset, s.countFrames(onsetDuration))
				steadyRatio, steadyCauses := compareFrames(usualSteady, s.countFrames(steadyDuration))
				t.Logf("onset: ratio=%.2f:%s\nsteady: ratio=%.2f:%s", onsetRatio, onsetCauses, steadyRatio, steadyCauses)
				if onsetRatio > maxOnsetRatio || steadyRatio > maxSteadyRatio {
					t.Errorf("expected ratios of at most %g and %g", maxOnsetRatio, maxSteadyRatio)
				}
			})
		}
	}
}

// The ingresses find every link down, so their devices search for other routers and move their streams. See journal/repair-budget.md.
func TestKnownIssueLongStallsOfEveryTransitRouterMultiplyFrames(t *testing.T) {
	usual := newSite(t, siteDeviceCount).countFrames(onsetDuration)
	var s *site
	var ratio float64
	for delay := 400 * time.Millisecond; delay < time.Second && ratio <= maxOnsetRatio; delay += 200 * time.Millisecond {
		s = newLateSite(t, delay, roleTransit)
		ratio, _ = compareFrames(usual, s.countFrames(onsetDuration))
	}
	s.expectFailure(ratio > maxOnsetRatio, "stalls of about 1s at every transit router multiply the frames by ratio=%.1f", ratio)
}

// Devices of earlier releases repair each late request.
func TestIngressForwardsFewRepairsWhileAnswersAreLate(t *testing.T) {
	const repairDelay = 100 * time.Millisecond
	s := newLateSite(t, 80*time.Millisecond, roleTransit)
	sentCount, forwardedCount := 0, 0
	for _, each := range s.exchanges {
		each.client.owner.filter = func(conn *connection, sent frame) {
			if conn.queue(sent); sent.kind != protocol.FrameChannel || sent.flags != 0 {
				return
			}
			s.schedule(repairDelay, func() {
				if sent.flags = protocol.FlagRepair; each.sentAt != 0 {
					sentCount++
					conn.queue(sent)
				}
			})
		}
	}
	s.runFor(onsetDuration)
	sentCount = 0
	for _, ingress := range s.listRouters(1, 2) {
		ingress.filter = func(conn *connection, sent frame) {
			var header protocol.Header
			if conn.queue(sent); sent.kind == protocol.FrameRouted && sent.flags&protocol.FlagRepair != 0 {
				if must(header.Parse(sent.payload)); header.Kind == protocol.KindSegment {
					forwardedCount++
				}
			}
		}
	}
	s.runFor(steadyDuration)
	if t.Logf("sent_count=%d forwarded_count=%d", sentCount, forwardedCount); sentCount < 100 || 4*forwardedCount > sentCount {
		t.Error("expected at least 100 repairs, and at most a quarter of them forwarded")
	}
	for _, each := range s.exchanges {
		if each.longestWait > 2*time.Second {
			t.Errorf("%v waited %s for a reply, expected at most 2s", each.client, each.longestWait)
		}
	}
}

// stallRepeatedly gives the processor to other work for one to three times meanDelay, and in between only for the steps that have waited.
func (p *process) stallRepeatedly(meanDelay time.Duration) {
	const frameCost = time.Microsecond
	p.cpu.frameCost = frameCost
	var runOtherWork func()
	runOtherWork = func() {
		duration := p.drawDuration(meanDelay, 3*meanDelay)
		p.spendCPU(int(duration / frameCost))
		p.schedule(duration-frameCost, func() { p.queueStep(runOtherWork) })
	}
	p.schedule(p.drawDuration(0, meanDelay), func() { p.queueStep(runOtherWork) })
}
