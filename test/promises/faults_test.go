package promises

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"syscall"
	"time"
)

const (
	faultKill      = "kill"
	faultPause     = "pause"
	faultTerminate = "terminate"
)

type diskState string

const (
	diskIntact diskState = "intact"
	diskEmpty  diskState = "empty"
	diskOld    diskState = "old"
)

// injector draws every fault from one seeded source. Only the test's goroutine uses it.
type injector struct {
	*cluster
	random *rand.Rand
}

func chooseOne[Item any](random *rand.Rand, items ...Item) Item {
	return items[random.IntN(len(items))]
}

func (j *injector) shuffleNodes(nodes []*node) []*node {
	shuffled := slices.Clone(nodes)
	j.random.Shuffle(len(shuffled), func(a, b int) { shuffled[a], shuffled[b] = shuffled[b], shuffled[a] })
	return shuffled
}

// shuffleControllers puts the leader first in half of the draws.
func (j *injector) shuffleControllers() []*node {
	controllers := j.shuffleNodes(j.Controllers)
	status, _ := j.fetchStatus(j.admin[0])
	index := slices.IndexFunc(controllers, func(n *node) bool { return n.Name == status.GetLeader() })
	if j.random.IntN(2) == 0 && index >= 0 {
		controllers[0], controllers[index] = controllers[index], controllers[0]
	}
	return controllers
}

func (j *injector) sleepBetween(least, most time.Duration) {
	time.Sleep(least + time.Duration(j.random.Int64N(int64(most-least))))
}

func (j *injector) logEvent(format string, arguments ...any) {
	j.t.Logf("%8.3fs %s", j.readClock().Seconds(), fmt.Sprintf(format, arguments...))
}

func (j *injector) injectFault(kind string, nodes ...*node) {
	for _, n := range nodes {
		if !n.IsRunning() {
			j.logEvent("%s has exited:\n%s", n.Name, j.describeExit(n))
		}
		j.expect(checkConvergence, n.IsRunning(), "%s has not exited by itself at %s", n.Name, j.readClock())
		n.fault = &fault{interval: interval{Start: j.readClock()}, Node: n.Name, Kind: kind, Role: n.role}
		j.logEvent("%s %s", kind, n.Name)
		_ = n.Signal(map[string]syscall.Signal{faultKill: syscall.SIGKILL, faultPause: syscall.SIGSTOP, faultTerminate: syscall.SIGTERM}[kind])
	}
	if kind == faultPause {
		// Delivery of SIGSTOP to the other threads is asynchronous.
		time.Sleep(20 * time.Millisecond)
		return
	}
	for _, n := range nodes {
		j.requireNoError(waitUntil(convergenceTimeout, n.CheckExited))
	}
}

func (j *injector) injectRandomFaults(nodes ...*node) {
	for _, n := range nodes {
		j.injectFault(chooseOne(j.random, faultKill, faultPause), n)
	}
}

// restoreNodes ends the fault of each node that has one. disk applies to those that have exited.
func (j *injector) restoreNodes(disk diskState, nodes ...*node) {
	for _, n := range nodes {
		if n.fault == nil {
			continue
		}
		if n.fault.Kind == faultPause {
			j.logEvent("resume %s", n.Name)
			if err := n.Signal(syscall.SIGCONT); err != nil {
				j.t.Fatalf("resume %s: %v\n%s", n.Name, err, j.describeExit(n))
			}
		} else {
			j.logEvent("start %s, disk=%s", n.Name, disk)
			if disk != diskIntact && n.DataDirectory != "" {
				j.requireNoError(replaceDirectory(n.DataDirectory, map[diskState]string{diskOld: n.DataDirectory + ".old"}[disk]))
			}
			j.requireNoError(n.start(j.resolvePath("logs")))
		}
		n.fault.End = j.readClock()
		appendEvent(&j.recorder, &j.Faults, *n.fault)
		n.fault = nil
	}
}

// copyDisks takes the copies that diskOld restores, then waits until witnesses have heard of later writes.
func (j *injector) copyDisks(nodes ...*node) {
	for _, n := range nodes {
		_ = n.Signal(syscall.SIGSTOP)
		time.Sleep(20 * time.Millisecond)
		err := replaceDirectory(n.DataDirectory+".old", n.DataDirectory)
		_ = n.Signal(syscall.SIGCONT)
		j.requireNoError(err)
	}
	time.Sleep(1500 * time.Millisecond)
}

func (j *injector) recordOutage(start time.Duration, survivors []*node) {
	appendEvent(&j.recorder, &j.Outages, outage{interval: j.measureSince(start), Survivors: listNames(survivors)})
}

func listNames(nodes []*node) (names []string) {
	for _, n := range nodes {
		names = append(names, n.Name)
	}
	return names
}

func (j *injector) recordInterval(intervals *[]interval, start time.Duration) {
	appendEvent(&j.recorder, intervals, j.measureSince(start))
}

// waitForHealth ends every fault, and reports whether the cluster then converged.
func (j *injector) waitForHealth() bool {
	j.restoreNodes(diskIntact, slices.Concat(j.Controllers, j.Routers, j.hosts)...)
	return j.expectWithin(checkConvergence, "the cluster is healthy", convergenceTimeout, j.checkHealth)
}

func (r *recorder) expect(check string, met bool, format string, arguments ...any) {
	appendEvent(r, &r.Expectations, expectation{check, fmt.Sprintf(format, arguments...), met})
}

func (r *recorder) expectWithin(check, description string, timeout time.Duration, poll func() error) bool {
	start := r.readClock()
	ctx, cancel := r.newTimeoutContext(timeout)
	defer cancel()
	err := poll()
	for err != nil && ctx.Err() == nil {
		time.Sleep(50 * time.Millisecond)
		err = poll()
	}
	r.expect(check, err == nil, "%s within %s of %s: %v", description, timeout, start, err)
	return err == nil
}
