package simulation

import (
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
	"github.com/wirrin-logistics/holdfast/internal/controller/consensus/core"
	"github.com/wirrin-logistics/holdfast/internal/controller/lease"
	"github.com/wirrin-logistics/holdfast/internal/ids"
	peerv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/peer/v1"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

// startWitnessedMembers is startThreeMembers with routers that keep counters and time.
func startWitnessedMembers() *world { return witnessMembers(startThreeMembers()) }

func witnessMembers(w *world) *world {
	w.profile.routerKeepsCounter, w.profile.routerKeepsTime = true, true
	w.repeat(250*time.Millisecond, func() {
		for _, m := range w.machines {
			if m.process.isRunning() {
				w.router.receiveStatus(m.process)
			}
		}
	})
	w.advance(3 * time.Second)
	return w
}

func (w *world) cutOff(target *machine) {
	for _, other := range w.machines {
		w.network.cuts[target.id][other.id].active = true
		w.network.cuts[other.id][target.id].active = true
	}
}

// tryRead returns the error of a linearizable read at m, which must end within timeout.
func (w *world) tryRead(m *machine, timeout time.Duration) error {
	read := w.submit(m.process, core.KindRead, "read", commandPut)
	w.advance(timeout)
	if read.response == nil {
		return errors.New("no response")
	}
	return read.response.Err
}

func TestBareMajorityAfterRestartNeedsAWitness(t *testing.T) {
	trustDisks := func(w *world) {
		for _, m := range w.machines[:2] {
			m.process.deliver(func() { m.process.core.TrustDisk() })
		}
	}
	for _, testCase := range []struct {
		name                        string
		beforeStop, afterStop, next func(*world)
	}{
		{name: "routers that kept running wait for the operator", next: trustDisks},
		{name: "restarted routers wait for the third member", afterStop: func(w *world) { w.router.restart() }, next: func(w *world) { w.machines[2].start() }},
		{name: "restarted routers wait for the operator", afterStop: func(w *world) { w.router.restart() }, next: trustDisks},
		{name: "routers that lost contact earlier wait for the operator", next: trustDisks, beforeStop: func(w *world) {
			w.profile.routerKeepsCounter = false
			w.advance(3 * time.Second)
		}},
	} {
		t.Run(testCase.name, func(t *testing.T) {
			w := startWitnessedMembers()
			if testCase.beforeStop != nil {
				testCase.beforeStop(w)
			}
			for _, m := range w.machines {
				m.crash()
			}
			if testCase.afterStop != nil {
				testCase.afterStop(w)
			}
			w.machines[0].start()
			w.machines[1].start()
			w.advance(10 * time.Second)
			if testCase.next != nil {
				err, status := w.tryRead(w.machines[0], time.Second), w.machines[0].process.core.Status()
				if !errors.Is(err, apierror.NoQuorum) || status.Members[1].Suspension != peerv1.Suspension_SUSPENSION_UNVERIFIED_DISK {
					t.Fatalf("error = %v, status = %+v, expected NO_QUORUM and an unverified disk", err, status)
				}
				testCase.next(w)
				w.advance(5 * time.Second)
			}
			if err := w.tryRead(w.machines[0], time.Second); err != nil {
				t.Error(err)
			}
		})
	}
}

// To the restored member and its only witness, each case looks like an ordinary restart or first start.
func TestOldDiskInABareMajorityLosesNoWrite(t *testing.T) {
	for name, copyDisk := range map[string]func(*machine) disk{
		"the witness lost contact as the disk was copied": func(m *machine) disk { return m.disk.clone() },
		"the copy was never started":                      func(m *machine) disk { return m.oldDisk },
	} {
		t.Run(name, func(t *testing.T) {
			w := startThreeMembers()
			holder, restored, witness := w.machines[0], w.machines[1], w.machines[2]
			w.cutOff(witness)
			w.advance(100 * time.Millisecond)
			copied := copyDisk(restored)
			w.requireWrite(t, holder)
			holder.crash()
			restored.crash()
			if copied.readCounter().Counter == 0 {
				witness.crash()
				witness.disk.log.Metadata.Witnessed = nil
				witness.start()
			}
			restored.disk, restored.degraded, restored.undetectable = copied, true, true
			w.network.cuts = [idLimit][idLimit]cut{}
			restored.start()
			witness.process.deliver(func() { witness.process.core.TrustDisk() })
			w.advance(10 * time.Second)
			if err := w.tryRead(witness, time.Second); !errors.Is(err, apierror.NoQuorum) {
				t.Fatalf("error = %v, expected NO_QUORUM without the write's holder", err)
			}
			holder.start()
			w.advance(10 * time.Second)
			if err := w.tryRead(restored, time.Second); err != nil {
				t.Error(err)
			}
		})
	}
}

func TestSurvivorsRestartWithoutTheExcludedControllers(t *testing.T) {
	w, first, second := startTwoSurvivors()
	first.startRecovery(core.RecoveryOptions{Survivors: []string{"4", "5"}})
	w.advance(10 * time.Second)
	second.crash()
	second.start()
	w.advance(5 * time.Second)
	w.requireWrite(t, second)
}

// The holder of the write is heard, but has not heard the lost counter, and is gone again before the election.
func TestOldDiskDoesNotElectALogBehindAPeers(t *testing.T) {
	w := startThreeMembers()
	holder, restored, lagging := w.machines[0], w.machines[1], w.machines[2]
	lagging.crash()
	copied := restored.disk.clone()
	write := w.submit(holder.process, core.KindWrite, "write", commandPut)
	w.advance(time.Second)
	if write.response == nil || write.response.Err != nil {
		t.Fatalf("response = %+v, expected an acknowledgement", write.response)
	}
	holder.crash()
	restored.crash()
	holder.disk.log.Metadata.Witnessed = nil
	restored.disk, restored.degraded, restored.undetectable = copied, true, true
	for _, m := range w.machines {
		m.start()
	}
	w.advance(220 * time.Millisecond)
	holder.crash()
	w.advance(10 * time.Second)
	if err := w.tryRead(lagging, time.Second); !errors.Is(err, apierror.NoQuorum) {
		t.Fatalf("error = %v, expected NO_QUORUM without the write's holder", err)
	}
	holder.start()
	w.advance(10 * time.Second)
	if err := w.tryRead(holder, time.Second); err != nil {
		t.Error(err)
	}
}

func TestRecoveryIsRefusedWhileRoutersHearALeader(t *testing.T) {
	for _, testCase := range []struct {
		name                          string
		stopsMajority, ignoresRouters bool
		expected                      error
	}{
		{"majority runs", false, false, apierror.Conflict},
		{"majority is off", true, false, nil},
		{"routers are ignored", false, true, nil},
	} {
		t.Run(testCase.name, func(t *testing.T) {
			w := startWitnessedMembers()
			survivor := w.machines[2]
			w.cutOff(survivor)
			if testCase.stopsMajority {
				w.machines[0].crash()
				w.machines[1].crash()
			}
			w.advance(5 * time.Second)
			result := errors.New("no response")
			options := core.RecoveryOptions{Survivors: []string{"3"}, DryRun: true, IgnoreRouters: testCase.ignoresRouters}
			survivor.process.deliver(func() {
				survivor.process.core.Recover(options, func(_ core.RecoveryReport, err error) { result = err })
			})
			w.advance(5 * time.Second)
			if !errors.Is(result, testCase.expected) {
				t.Errorf("error = %v, expected %v", result, testCase.expected)
			}
		})
	}
}

func TestLeaseCountsTimeThatTheClockMissed(t *testing.T) {
	const missedDuration = 11 * time.Minute
	for _, restarts := range []bool{false, true} {
		w := startWitnessedMembers()
		target := w.machines[2]
		w.cutOff(target)
		target.process.pausedUntil = w.now + missedDuration
		w.advance(missedDuration - time.Second)
		// Both clocks stood still, as in a reverted virtual machine.
		target.bootedAt += missedDuration - time.Second
		target.wallOffset, target.hasMissedTime = -missedDuration, true
		if restarts {
			target.crash()
			target.start()
		}
		w.advance(2500 * time.Millisecond)
		if status := target.process.readLease(); !errors.Is(lease.Check(lease.Login, status, limits), apierror.LeaseExpired) {
			t.Errorf("restarts=%t: lease = %+v, expected no logins after %s", restarts, status, missedDuration)
		}
		w.router.knowsTime, w.profile.routerKeepsTime = false, false
		target.crash()
		target.start()
		if status := target.process.readLease(); status.Age < missedDuration {
			t.Errorf("restarts=%t: age = %s after a restart without routers, expected at least %s", restarts, status.Age, missedDuration)
		}
	}
}

func TestOneRouterCannotEndALease(t *testing.T) {
	w := startWitnessedMembers()
	target := w.machines[2]
	w.cutOff(target)
	w.advance(5 * time.Second)
	report := &wirev1.WitnessReport{TimeMs: w.getTrueTime().Add(time.Hour).UnixMilli()}
	target.process.deliver(func() {
		target.process.core.ObserveRouter(core.RouterReport{Router: ids.Router(routerCount + 1), WitnessReport: report})
	})
	w.advance(5 * time.Second)
	if err := lease.Check(lease.Login, target.process.readLease(), limits); err != nil {
		t.Error(err)
	}
}

func TestClusterTimeStepsOnlyForwardToConfirmedClocks(t *testing.T) {
	const offset = 10 * time.Minute
	for _, testCase := range []struct {
		name          string
		wallOffsets   [3]time.Duration
		callerOffset  time.Duration
		stopsMember   bool
		expectedError string
	}{
		{"steps past one wrong clock", [3]time.Duration{offset, offset, 24 * time.Hour}, offset, false, ""},
		{"refuses clocks that disagree", [3]time.Duration{0, offset, 2 * offset}, offset, false, "only 1 of 3"},
		{"refuses a caller that disagrees", [3]time.Duration{offset, offset, offset}, 0, false, "caller's wall clock"},
		{"refuses a step back", [3]time.Duration{-offset, -offset, -offset}, -offset, false, "step back"},
		{"refuses without every member", [3]time.Duration{offset, offset, offset}, offset, true, "unreachable"},
	} {
		t.Run(testCase.name, func(t *testing.T) {
			w := startThreeMembers()
			for i, m := range w.machines {
				m.wallOffset = testCase.wallOffsets[i]
			}
			if testCase.stopsMember {
				w.machines[2].crash()
			}
			w.advance(2 * time.Second)
			origin := w.machines[1].process
			step, target, err := origin.core.PlanTimeStep(w.getTrueTime().Add(testCase.callerOffset))
			if testCase.expectedError != "" {
				if err == nil || !strings.Contains(err.Error(), testCase.expectedError) {
					t.Fatalf("error = %v, expected %q", err, testCase.expectedError)
				}
				return
			}
			if reported := origin.core.Status().TimeOffset; err != nil || (step-offset).Abs() > time.Second || reported != -step {
				t.Fatalf("step = %s, error = %v, reported offset = %s, expected a step of %s", step, err, reported, offset)
			}
			origin.deliver(func() {
				origin.core.Submit(core.Request{Kind: core.KindStepTime, ID: "step", TargetTime: target, Done: func(core.Response) {}})
			})
			w.advance(2 * time.Second)
			for _, m := range w.machines {
				if status := m.process.readLease(); !status.Quorum || (status.ClusterTime.Sub(w.getTrueTime())-offset).Abs() > time.Second {
					t.Errorf("controller %d: lease = %+v at %s, expected quorum and offset=%s", m.id, status, w.getTrueTime(), offset)
				}
			}
		})
	}
}

// A client at a 250 ms round trip spends 250 ms on a request, or 750 ms if it must connect first.
func TestRefusalLeavesTimeForADistantClient(t *testing.T) {
	faults := map[string]func(*world, *machine){
		"isolated": func(w *world, target *machine) { w.cutOff(target) },
		"hears nobody": func(w *world, target *machine) {
			for _, other := range w.machines {
				w.network.cuts[other.id][target.id].active = true
			}
		},
	}
	for name, injectFault := range faults {
		for _, targetIndex := range []int{0, 2} {
			for delay := time.Duration(0); delay < 3*time.Second; delay += 70 * time.Millisecond {
				w := startThreeMembers()
				injectFault(w, w.machines[targetIndex])
				w.advance(delay + time.Millisecond)
				timeout := 725 * time.Millisecond
				if delay >= 625*time.Millisecond {
					timeout = 175 * time.Millisecond
				}
				if err := w.tryRead(w.machines[targetIndex], timeout); !errors.Is(err, apierror.NoQuorum) {
					t.Fatalf("%s member %d, %s after the fault: error = %v after %s, expected NO_QUORUM", name, targetIndex+1, delay, err, timeout)
				}
			}
		}
	}
}

func TestPauseOfAHealthyMemberRefusesNothing(t *testing.T) {
	w := startThreeMembers()
	leader := w.machines[0].process
	// The replies arrive just after the first tick that follows the pause.
	const pauseDuration = 700 * time.Millisecond
	for _, other := range w.machines[1:] {
		w.network.cuts[other.id][leader.machine.id] = cut{active: true, heldUntil: w.now + pauseDuration + core.TickInterval}
	}
	write := w.submit(leader, core.KindWrite, "write", commandPut)
	leader.pausedUntil = w.now + pauseDuration
	w.advance(pauseDuration + core.TickInterval)
	w.network.cuts = [idLimit][idLimit]cut{}
	w.advance(time.Second)
	if write.response == nil || write.response.Err != nil {
		t.Errorf("response = %+v, expected an acknowledgement", write.response)
	}
}

func TestRestartedMemberSpendsTheVoteThatItMayHaveLost(t *testing.T) {
	w := startThreeMembers()
	candidate, restored := w.machines[0], w.machines[1]
	for _, m := range w.machines {
		m.crash()
	}
	hardState := candidate.disk.log.HardState.CloneVT()
	hardState.Term++
	candidate.disk.log.HardState = hardState
	for _, m := range w.machines {
		m.start()
	}
	w.advance(220 * time.Millisecond)
	if actual := restored.disk.log.HardState; actual.Term != hardState.Term || actual.Vote != restored.disk.readCounter().RaftId {
		t.Errorf("hard state = %v, expected a vote for itself in term=%d", actual, hardState.Term)
	}
}

func TestColdStartWaitsForAThirdWallClock(t *testing.T) {
	w := startThreeMembers()
	w.repeat(time.Second, func() {})
	for _, m := range w.machines {
		m.crash()
		m.boot()
	}
	w.advance(time.Hour)
	w.machines[0].wallOffset = -24 * time.Hour
	for _, m := range w.machines[:2] {
		m.start()
		m.process.core.TrustDisk()
	}
	w.advance(10 * time.Second)
	first, second := w.machines[0].process, w.machines[1].process
	if !first.readLease().ClusterTime.IsZero() || !first.core.Status().HasWallConflict && !second.core.Status().HasWallConflict {
		t.Fatalf("lease = %+v, expected no cluster time and a reported conflict", first.readLease())
	}
	w.machines[2].start()
	w.advance(5 * time.Second)
	if offset := first.readLease().ClusterTime.Sub(w.getTrueTime()); offset.Abs() > timeTolerance {
		t.Errorf("offset of cluster time = %s, expected at most %s", offset, timeTolerance)
	}
}
