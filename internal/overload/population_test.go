package overload

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/clock"
	"github.com/wirrin-logistics/holdfast/internal/ids"
	"github.com/wirrin-logistics/holdfast/internal/wire/protocol"
)

// population describes the dialers of one host.
type population struct{ identityCount, ingressCount int }

var populations = map[string]population{
	"200 busy identities":            {200, 4},
	"300,000 behind 4 ingresses":     {300_000, 4},
	"300,000 behind 4,000 ingresses": {300_000, 4000},
}

// hostModel is a host whose level reaches a device only through that device's ingress, which learns it only from its own opens.
type hostModel struct {
	*model
	population
	reports    []Report
	devices    map[int]*Limit
	heldCounts map[int]int
}

// phaseResult counts the dials of one phase by outcome.
type phaseResult struct{ offeredCount, fastCount, goodCount, failedCount int }

func newHostModel(dialers population, seed uint64) *hostModel {
	m := &hostModel{model: newModel(0), population: dialers, reports: make([]Report, dialers.ingressCount), devices: map[int]*Limit{}, heldCounts: map[int]int{}}
	m.random = rand.New(rand.NewPCG(seed, 1))
	return m
}

// dial holds the dial for its level, as a dialer with one listener does.
func (m *hostModel) dial(identity int, startedAt clock.Instant, result *phaseResult) {
	ingress, limit := identity%m.ingressCount, m.devices[identity]
	if limit == nil {
		limit = new(Limit)
		m.devices[identity] = limit
	}
	if report := m.reports[ingress]; report.IsActive(m.now) && !limit.IsActive(m.now) {
		limit.Update(m.now, report.Encode(m.now), m.random)
	}
	holdUntil := func(at clock.Instant) {
		m.heldCounts[identity]++
		m.schedule(at, func(clock.Instant) {
			m.heldCounts[identity]--
			m.dial(identity, startedAt, result)
		})
	}
	switch allowedAt, deadline := limit.NextAllowedAt(m.now), startedAt.Add(SourceTimeout); {
	case allowedAt == m.now:
		limit.Take(m.now)
		m.schedule(m.now.Add(oneWayDelay), func(clock.Instant) {
			m.runOnServer(inputCost, func(clock.Instant) { m.receive(identity, startedAt, result) })
		})
	case m.now < deadline && allowedAt > deadline:
		holdUntil(deadline)
	case m.now >= deadline && (limit.IsFull(m.now) || limit.ExceedsBurst(m.heldCounts[identity]+1)):
		result.failedCount++
	default:
		holdUntil(allowedAt)
	}
}

func (m *hostModel) receive(identity int, startedAt clock.Instant, result *phaseResult) {
	ingress := identity % m.ingressCount
	path, _ := protocol.NewPath(uint32(ingress + 1)) // One router is a valid path.
	if load := m.scheduler.TakeNotice(m.now, path, ids.Binding(1)); load != nil {
		m.schedule(m.now.Add(oneWayDelay), func(now clock.Instant) { m.reports[ingress] = NewReport(now, load) })
	}
	m.scheduler.Submit(m.now, NewRefusableTask(uint64(identity), 0, func(now clock.Instant, refusal error) {
		cost := taskCost
		if refusal != nil {
			cost = inputCost
			result.failedCount++
		} else if latency := now.Sub(startedAt) + oneWayDelay; latency < time.Second {
			if result.goodCount++; latency < 2*oneWayDelay+100*time.Millisecond {
				result.fastCount++
			}
		}
		m.busyUntil = max(m.busyUntil, now).Add(cost)
		m.schedule(now.Add(oneWayDelay), func(now clock.Instant) {
			if report := m.reports[ingress]; report.IsActive(now) || m.devices[identity].IsActive(now) {
				m.devices[identity].Update(now, report.Encode(now), m.random)
			}
		})
	}))
}

// offerDials runs Poisson arrivals at factor times the capacity. The result is complete once those dials have ended.
func (m *hostModel) offerDials(factor float64, duration time.Duration) *phaseResult {
	result := new(phaseResult)
	m.runArrivals(factor, duration, func() {
		result.offeredCount++
		m.dial(m.random.IntN(m.identityCount), m.now, result)
	})
	return result
}

// stallRepeatedly takes the host's processor for stall in each period, until duration has passed.
func (m *hostModel) stallRepeatedly(stall, period, duration time.Duration) {
	for offset := time.Duration(0); offset < duration; offset += period {
		m.schedule(m.now.Add(offset), func(now clock.Instant) { m.busyUntil = max(m.busyUntil, now).Add(stall) })
	}
}

func TestOverloadOfAnyPopulationKeepsGoodputAndEnds(t *testing.T) {
	const duration = 10 * time.Second
	for name, dialers := range populations {
		for factor, minShare := range map[float64]float64{1.2: 0.85, 2: 0.85, 10: 0.6} {
			t.Run(fmt.Sprintf("%s at %g times", name, factor), func(t *testing.T) {
				m := newHostModel(dialers, 1)
				m.offerDials(0.5, time.Second)
				overload := m.offerDials(factor, duration)
				recoveryBound := 2 * time.Second
				if float64(dialers.ingressCount) > taskCapacity {
					// These ingresses open too seldom to learn of the end, and wait for their level to expire.
					recoveryBound += Lifetime
				}
				m.offerDials(0.5, recoveryBound)
				later := m.offerDials(0.5, time.Second)
				m.offerDials(0.5, 3*time.Second)
				share, fastShare := float64(overload.goodCount)/duration.Seconds()/taskCapacity, float64(later.fastCount)/float64(later.offeredCount)
				if t.Logf("goodput_share=%.2f fast_share=%.3f", share, fastShare); share < minShare || fastShare < 0.99 {
					t.Errorf("goodput_share=%.2f, and fast_share=%.3f from %s after it, expected at least %.2f and 0.99", share, fastShare, recoveryBound, minShare)
				}
			})
		}
	}
}

// In each case the host serves on average more than it is offered, and drains the backlog of a stall within fullDuration.
func TestHostWithCapacityFailsNoDial(t *testing.T) {
	const duration = 12 * time.Second
	for name, dialers := range populations {
		for _, testCase := range []struct {
			factor        float64
			stall, period time.Duration
		}{
			{0.9, 0, duration},
			{0.5, time.Second, duration},
			{0.7, 500 * time.Millisecond, 4 * time.Second},
			{0.6, 300 * time.Millisecond, time.Second},
			{0.07, 720 * time.Millisecond, 800 * time.Millisecond},
		} {
			t.Run(fmt.Sprintf("%s at %g times with stall=%s period=%s", name, testCase.factor, testCase.stall, testCase.period), func(t *testing.T) {
				m := newHostModel(dialers, 1)
				m.offerDials(testCase.factor, time.Second)
				m.stallRepeatedly(testCase.stall, testCase.period, duration)
				result := m.offerDials(testCase.factor, duration)
				m.offerDials(testCase.factor, 4*time.Second)
				if t.Logf("result=%+v", *result); result.failedCount > 0 {
					t.Errorf("failed_count=%d of %d, expected 0", result.failedCount, result.offeredCount)
				}
			})
		}
	}
}
