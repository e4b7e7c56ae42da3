package traffic

import (
	"bytes"
	"context"
	"errors"
	"io"
	"slices"
	"sync/atomic"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/sim/history"
	"github.com/wirrin-logistics/holdfast/internal/sim/plan"
	"github.com/wirrin-logistics/holdfast/internal/sim/process"
	"github.com/wirrin-logistics/holdfast/internal/sim/timeline"
)

const (
	// maxOutstandingMessages bounds a probe's messages that await their echo.
	maxOutstandingMessages = 16
	// wakeDelay makes sure that a fault has begun before a probe tests it.
	wakeDelay = 3 * time.Millisecond
	// redialDelay spaces the attempts to replace a lost probe.
	redialDelay = time.Second
)

// probe sends numbered messages for the whole run, and verifies their echoes.
type probe struct {
	idleCircuit
	phase time.Duration
	// wake asks for a message now.
	wake chan struct{}
	// path is nil once the stream may have left its first path.
	path atomic.Pointer[[]uint32]
}

func (d *Devices) openProbes(ctx context.Context) error {
	p, source := d.child.Plan, d.getGroup(d.traffic.Probes.Group)
	random := p.NewRandom("probes in "+d.child.Process.Name, 0)
	add := func(member *device, service int) {
		d.probes = append(d.probes, &probe{
			idleCircuit: idleCircuit{device: member, service: &p.Services[service]},
			phase:       time.Duration(random.Int64N(int64(d.traffic.Probes.Period))), wake: make(chan struct{}, 1),
		})
	}
	for range d.apportion(d.traffic.Probes.Count, source) {
		member := source.members[random.IntN(len(source.members))]
		add(member, p.DrawService(member.Device, random))
	}
	for _, current := range d.all {
		if current.Kind == plan.Revoked {
			add(current, plan.RevokedService)
		}
	}
	d.child.AddProgress(process.Progress{CircuitChange: len(d.probes)})
	return process.RunParallel(ctx, len(d.probes), d.countOpeners(d.traffic.Probes.Count*circuitsPerOpener/10, source), func(ctx context.Context, index int) (err error) {
		current := d.probes[index]
		if current.conn, err = d.openDuringSetUp(ctx, current.device, current.service, requestEcho); err == nil {
			current.path.Store(new(current.conn.Route().Path))
		}
		return err
	})
}

// wakeProbes makes the probes that a fault may have hit send a message at once.
// That message's delay is the data gap, whatever the probes' period.
func (d *Devices) wakeProbes(ctx context.Context, episode *timeline.Episode) {
	routers := map[uint32]bool{}
	for _, id := range episode.Nodes {
		if node := &d.child.Plan.Nodes[id]; node.Role.IsRouter() {
			routers[node.ObjectID] = true
		}
	}
	if len(routers) == 0 || !d.child.SleepUntil(ctx, episode.Fault.At+wakeDelay) {
		return
	}
	for _, current := range d.probes {
		if path := current.path.Load(); path == nil || slices.ContainsFunc(*path, func(router uint32) bool { return routers[router] }) {
			current.path.Store(nil)
			select {
			case current.wake <- struct{}{}:
			default:
			}
		}
	}
}

// run replaces a lost stream, so that later faults still meet as many probes.
func (p *probe) run(ctx context.Context) {
	owner := p.device.owner
	if !owner.child.SleepUntil(ctx, 0) {
		return
	}
	for p.runStream(ctx) != nil && p.device.Kind != plan.Revoked {
		for result := (reply{err: io.EOF}); result.err != nil; p.conn, p.start = result.conn, result.arrival {
			if !process.Sleep(ctx, redialDelay) || owner.child.Now() >= owner.child.Plan.Scenario.Duration {
				return
			}
			dialContext, cancel := owner.limitOperation(ctx, owner.child.Now())
			result = p.device.sendRequest(dialContext, p.device.client, p.service, requestEcho)
			cancel()
		}
		p.path.Store(new(p.conn.Route().Path))
	}
}

// runStream verifies echoes until the stream ends, and records it.
func (p *probe) runStream(ctx context.Context) (err error) {
	owner := p.device.owner
	child, record := owner.child, owner.beginStream(p.idleCircuit)
	ctx, cancel := context.WithCancel(ctx)
	// sendTimes has one entry for each message that awaits its echo.
	sendTimes, senderDone := make(chan time.Duration, maxOutstandingMessages), make(chan struct{})
	go func() {
		defer close(senderDone)
		p.sendMessages(ctx, record.ID, sendTimes)
	}()
	_ = p.conn.SetReadDeadline(child.ToTime(child.Plan.Scenario.Duration + owner.traffic.ConnectTimeout))
	received, expected := make([]byte, owner.traffic.Probes.PayloadBytes), make([]byte, owner.traffic.Probes.PayloadBytes)
	for lastEcho := p.start; err == nil; {
		_, err = io.ReadFull(p.conn, received)
		now := child.Now()
		isOutstanding := len(sendTimes) > 0
		if isOutstanding {
			if start := max(<-sendTimes, lastEcho); now-start >= history.GapThreshold {
				history.Append(child.Recorder, history.Gap{Stream: record.ID, Start: start, End: now})
			}
		}
		fillPattern(expected, record.ID, record.MessageCount)
		switch {
		case err == nil && isOutstanding && bytes.Equal(received, expected):
			record.MessageCount++
			lastEcho = now
		case err == nil, errors.Is(err, io.ErrUnexpectedEOF), errors.Is(err, io.EOF) && (isOutstanding || now < child.Plan.Scenario.Duration):
			record.Corrupt, err = true, errWrongReply
		}
	}
	if errors.Is(err, io.EOF) {
		err = nil
	}
	owner.finishStream(p.idleCircuit, record, err)
	cancel()
	_ = p.conn.Abort()
	<-senderDone
	return err
}

// sendMessages does not wait for echoes, so several messages are in flight across a path change.
func (p *probe) sendMessages(ctx context.Context, streamID uint64, sendTimes chan<- time.Duration) {
	owner := p.device.owner
	period, duration := owner.traffic.Probes.Period, owner.child.Plan.Scenario.Duration
	message := make([]byte, owner.traffic.Probes.PayloadBytes)
	timer := time.NewTimer(period)
	defer timer.Stop()
	for sequence := uint64(0); ; sequence++ {
		now := owner.child.Now()
		due := now + period - (now+p.phase)%period
		timer.Reset(due - now)
		select {
		case <-timer.C:
			if due >= duration {
				_ = p.conn.CloseWrite()
				return
			}
		case <-p.wake:
		case <-ctx.Done():
			return
		}
		select {
		case sendTimes <- owner.child.Now():
		case <-ctx.Done():
			return
		}
		fillPattern(message, streamID, sequence)
		if _, err := p.conn.Write(message); err != nil {
			return
		}
	}
}
