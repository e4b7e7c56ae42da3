package bench

import (
	"fmt"
	"slices"
	"sync/atomic"

	"github.com/wirrin-logistics/holdfast/internal/auth/token"
	"github.com/wirrin-logistics/holdfast/internal/clock"
	"github.com/wirrin-logistics/holdfast/internal/version"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

// These are the batch sizes and windows of a real router.
const (
	// maxReportLength bounds the opened circuits of one report, and the ended ones.
	maxReportLength   = 1024
	maxPendingReports = 4
	// maxCheckLength bounds the accesses that one request revalidates.
	maxCheckLength   = 4096
	maxPendingChecks = 2
	// maxDeviceReportLength bounds a report of presence, which has no answer.
	maxDeviceReportLength = 4096
)

// reportQueue holds what is due and does not fit in its window.
type reportQueue struct {
	// dueCircuits and dueAccesses belong to the router's timer.
	dueCircuits []unreportedCircuit
	dueAccesses []*wirev1.Access
	// pendingReportCount and pendingCheckCount count the unanswered requests.
	pendingReportCount, pendingCheckCount atomic.Int32
	// windowOpened wakes the timer after an answer to a full window.
	windowOpened chan struct{}
}

// queueReports makes due what has accumulated since the last call. Latency runs from dueAt.
func (r *router) queueReports(dueAt clock.Instant) {
	r.mutex.Lock()
	unreported, accesses := r.unreported, r.accesses
	r.unreported, r.accesses = nil, nil
	r.mutex.Unlock()
	for i := range unreported {
		unreported[i].dueAt = dueAt
	}
	r.dueCircuits = appendOrAdopt(r.dueCircuits, unreported)
	r.dueAccesses = appendOrAdopt(r.dueAccesses, accesses)
}

func appendOrAdopt[Entry any](queue, added []Entry) []Entry {
	if len(queue) == 0 {
		return added
	}
	return append(queue, added...)
}

// takeBatch removes and returns the oldest maxLength entries of queue.
func takeBatch[Entry any](queue *[]Entry, maxLength int) []Entry {
	batch := (*queue)[:min(len(*queue), maxLength)]
	*queue = (*queue)[len(batch):]
	return batch
}

// sendReports sends what is due, as far as the windows allow.
func (r *router) sendReports() {
	r.reportMutex.Lock()
	defer r.reportMutex.Unlock()
	for len(r.dueCircuits) > 0 && r.pendingReportCount.Load() < maxPendingReports {
		r.sendCircuits(takeBatch(&r.dueCircuits, maxReportLength))
	}
	for len(r.dueAccesses) > 0 && r.pendingCheckCount.Load() < maxPendingChecks {
		r.sendAccesses(takeBatch(&r.dueAccesses, maxCheckLength))
	}
}

func (r *router) releaseWindow(pendingCount *atomic.Int32, limit int32) {
	if pendingCount.Add(-1) == limit-1 {
		select {
		case r.windowOpened <- struct{}{}:
		default:
		}
	}
}

func (r *router) sendCircuits(batch []unreportedCircuit) {
	r.mutex.Lock()
	report := r.buildReport(batch, sourceAddress)
	r.mutex.Unlock()
	r.pendingReportCount.Add(1)
	r.startRequest(report, func(reply *wirev1.ControllerMessage, err error) {
		r.releaseWindow(&r.pendingReportCount, maxPendingReports)
		if err = verifyReport(reply, err); err != nil {
			err = r.fleet.noteWrongAnswer(fmt.Errorf("report of router %s: %w", r.node.Name, err))
		}
		for _, reported := range batch {
			if reported.started.recorder != nil {
				reported.started.finishFrom(reported.dueAt, r.conn.LastReceived(), err)
			}
		}
	})
}

func (r *router) sendAccesses(batch []*wirev1.Access) {
	request := &wirev1.RouterMessage{Body: &wirev1.RouterMessage_Revalidate{Revalidate: &wirev1.RevalidateRequest{Accesses: batch}}}
	r.pendingCheckCount.Add(1)
	r.startRequest(request, func(reply *wirev1.ControllerMessage, err error) {
		r.releaseWindow(&r.pendingCheckCount, maxPendingChecks)
		if reply != nil && (err != nil || len(reply.GetRevalidate().GetDenied()) > 0) {
			_ = r.fleet.noteWrongAnswer(fmt.Errorf("router %s got reply=%v for allowed accesses", r.node.Name, reply))
		}
	})
}

// noteSession makes the next heartbeat report the device's new session.
func (d *device) noteSession() {
	d.router.mutex.Lock()
	defer d.router.mutex.Unlock()
	d.router.changedDevices = append(d.router.changedDevices, d)
}

// sendChangedDevices reports the presence of the devices that have a new session.
func (r *router) sendChangedDevices() {
	r.mutex.Lock()
	changed := r.changedDevices
	r.changedDevices = nil
	r.mutex.Unlock()
	for batch := range slices.Chunk(changed, maxDeviceReportLength) {
		nowMs := r.fleet.beacon.Load().GetTimeMs()
		report := &wirev1.DeviceReport{Devices: make([]*wirev1.DeviceState, len(batch))}
		for i, member := range batch {
			report.Devices[i] = &wirev1.DeviceState{
				IdentityId: uint32(member.Identity), KeyPrefix: token.KeyPrefix(member.getPublicKey()), Online: true,
				SourceAddress: sourceAddress, Version: version.Number, SessionExpiryMs: nowMs + token.MaxSessionLifetime.Milliseconds(), LastSeenMs: nowMs,
			}
		}
		r.send(&wirev1.RouterMessage{Body: &wirev1.RouterMessage_Devices{Devices: report}})
	}
}
