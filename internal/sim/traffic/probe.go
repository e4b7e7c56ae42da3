package traffic

import (
	"bytes"
	"context"
	"errors"
	"io"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/sim/history"
	"github.com/wirrin-logistics/holdfast/internal/sim/plan"
	"github.com/wirrin-logistics/holdfast/internal/sim/process"
	"github.com/wirrin-logistics/holdfast/internal/sim/scenario"
	"github.com/wirrin-logistics/holdfast/sdk"
)

const (
	// maxOutstandingMessages bounds a probe's messages that await their echo.
	maxOutstandingMessages = 16
	// redialDelay spaces the attempts to replace a lost probe.
	redialDelay = time.Second
)

// probe carries numbered messages for the whole run, and verifies them.
type probe struct {
	idleCircuit
	settings *scenario.Probes
	header   requestHeader
	// seed is that of the current stream's request.
	seed  uint64
	phase time.Duration
	// wake asks the device for a message now.
	wake    chan struct{}
	tracker interruptionTracker
}

func (d *Devices) openProbes(ctx context.Context) error {
	err := d.openProbeSet(ctx, &d.traffic.Probes, requestHeader{kind: requestEcho})
	for index := 0; index < len(d.traffic.Pushes) && err == nil; index++ {
		err = d.openProbeSet(ctx, &d.traffic.Pushes[index], requestHeader{kind: requestPush, pushIndex: uint32(index)})
	}
	return err
}

func (d *Devices) openProbeSet(ctx context.Context, settings *scenario.Probes, header requestHeader) error {
	p, source := d.child.Plan, d.getGroup(settings.Group)
	random := p.NewRandom("probes in "+d.child.Process.Name, len(d.probes))
	var added []*probe
	add := func(member *device, service int) {
		added = append(added, &probe{
			idleCircuit: idleCircuit{device: member, service: &p.Services[service]}, settings: settings, header: header,
			phase: time.Duration(random.Int64N(int64(max(1, settings.Period)))), wake: make(chan struct{}, 1),
		})
	}
	for range d.apportion(settings.Count, source) {
		member := source.members[random.IntN(len(source.members))]
		add(member, p.DrawService(member.Device, random))
	}
	for _, current := range d.all {
		if current.Kind == plan.Revoked && header.kind == requestEcho {
			add(current, plan.RevokedService)
		}
	}
	d.probes = append(d.probes, added...)
	d.child.AddProgress(process.Progress{CircuitChange: len(added)})
	return process.RunParallel(ctx, len(added), d.countOpeners(settings.Count*circuitsPerOpener/10, source), func(ctx context.Context, index int) error {
		current := added[index]
		opened, err := d.openDuringSetUp(ctx, current.device, current.service, header)
		current.conn = opened.conn
		current.seed = opened.seed
		return err
	})
}

// run replaces a lost stream, so that later faults still meet as many probes.
func (p *probe) run(ctx context.Context) {
	owner := p.device.owner
	if !owner.child.SleepUntil(ctx, 0) {
		return
	}
	for p.runStream(ctx) != nil && p.device.Kind != plan.Revoked {
		result := reply{err: io.EOF}
		for result.err != nil {
			if !process.Sleep(ctx, redialDelay) || owner.child.Now() >= owner.child.Plan.Scenario.Duration {
				return
			}
			dialContext, cancel := owner.limitOperation(ctx, owner.child.Now())
			result = p.device.sendRequest(dialContext, p.device.getClient(), scenario.DialEarly, p.service, p.header)
			cancel()
		}
		p.conn = result.conn
		p.seed = result.seed
		p.start = result.arrival
	}
}

// runStream verifies messages until the stream ends, and records it.
func (p *probe) runStream(ctx context.Context) (err error) {
	owner := p.device.owner
	child, record := owner.child, owner.beginStream(p.idleCircuit)
	p.tracker.beginStream(p.idleCircuit)
	_ = p.conn.SetReadDeadline(child.ToTime(child.Plan.Scenario.Duration + owner.traffic.ConnectTimeout))
	if p.header.kind == requestPush {
		err = p.receivePushes(&record)
	} else {
		err = p.exchangeEchoes(ctx, &record)
	}
	record.Corrupt = errors.Is(err, errWrongReply)
	record.Interruptions = p.tracker.endStream()
	owner.finishStream(p.idleCircuit, record, err)
	_ = p.conn.Abort()
	return err
}

// recordWait records that a message was awaited from start until now, when it arrived or the stream ended.
func (p *probe) recordWait(record *history.Stream, start, now time.Duration) {
	if now-start >= history.GapThreshold {
		history.Append(p.device.owner.child.Recorder, history.Gap{Stream: record.ID, Start: start, End: now})
	}
}

// exchangeEchoes returns nil if the stream ends with the run.
func (p *probe) exchangeEchoes(ctx context.Context, record *history.Stream) error {
	child := p.device.owner.child
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	// sendTimes has one entry for each message that awaits its echo.
	sendTimes := make(chan time.Duration, maxOutstandingMessages)
	go p.sendMessages(ctx, p.conn, record.ID, sendTimes)
	received, expected := make([]byte, p.settings.PayloadBytes), make([]byte, p.settings.PayloadBytes)
	for lastEcho := p.start; ; record.MessageCount++ {
		_, err := io.ReadFull(p.conn, received)
		now, isOutstanding := child.Now(), len(sendTimes) > 0
		if isOutstanding {
			sentAt := <-sendTimes
			p.recordWait(record, max(sentAt, lastEcho), now)
			if err == nil {
				p.tracker.addMessage(sentAt, lastEcho, now)
			}
		}
		fillPattern(expected, record.ID, record.MessageCount)
		switch {
		case err == nil && isOutstanding && bytes.Equal(received, expected):
			lastEcho = now
		case errors.Is(err, io.EOF) && !isOutstanding && now >= child.Plan.Scenario.Duration:
			return nil
		case err == nil || isEndOfStream(err):
			return errWrongReply
		default:
			return err
		}
	}
}

// sendMessages does not wait for echoes, so several messages are in flight across a path change.
func (p *probe) sendMessages(ctx context.Context, conn *sdk.Conn, streamID uint64, sendTimes chan<- time.Duration) {
	owner := p.device.owner
	period, duration := p.settings.Period, owner.child.Plan.Scenario.Duration
	message := make([]byte, p.settings.PayloadBytes)
	timer := time.NewTimer(period)
	defer timer.Stop()
	for sequence := uint64(0); ; sequence++ {
		now := owner.child.Now()
		due := min(now+period-(now+p.phase)%period, duration)
		timer.Reset(due - now)
		select {
		case <-timer.C:
			if due >= duration {
				_ = conn.CloseWrite()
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
		if _, err := conn.Write(message); err != nil {
			return
		}
	}
}
