package simulation

import (
	"cmp"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/api/advice"
	"github.com/wirrin-logistics/holdfast/internal/controller/adminapi"
	"github.com/wirrin-logistics/holdfast/internal/controller/consensus/core"
	"github.com/wirrin-logistics/holdfast/internal/controller/diagnosis"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
)

// maxAdviceCount allows for the repair of a link and of disks, the start of controllers, a trust-disk and a recovery.
const maxAdviceCount = 5

// The machines' names are their IDs.
var (
	startPattern   = regexp.MustCompile(`[Ss]tart (?:one of )?((?:\d(?:, )?)+)`)
	repairPattern  = regexp.MustCompile(`Free space on the disk of ((?:\d(?:, )?)+)`)
	trustPattern   = regexp.MustCompile("trust-disk [^`]*` on (\\d)")
	trustedPattern = regexp.MustCompile(`(\d) of these`)
	recoverPattern = regexp.MustCompile("--survivors ([\\d,]+) [^`]*` on (\\d)")
)

// readClusterStatus merges the views of the running controllers as the client does.
func (w *world) readClusterStatus() (status *apiv1.ClusterStatus, unheard []string) {
	views := map[*machine]core.Status{}
	var best *machine
	for _, m := range w.machines {
		if m.process == nil {
			continue
		}
		views[m] = m.process.core.Status()
		if best == nil || cmp.Or(cmp.Compare(views[m].Epoch, views[best].Epoch), cmp.Compare(views[m].Index, views[best].Index)) > 0 {
			best = m
		}
	}
	status = &apiv1.ClusterStatus{Controller: strconv.Itoa(int(best.id)), ClusterEpoch: views[best].Epoch}
	for _, member := range views[best].Members {
		described, own := adminapi.DescribeMember(member), views[w.machines[member.ID-1]]
		if !member.Reachable && len(own.Members) > 0 {
			reported := adminapi.DescribeMember(own.Members[member.ID-1])
			described.Reachable, described.Index, unheard = true, reported.Index, append(unheard, member.Name)
			described.Suspension, described.DiskStalled = reported.Suspension, reported.DiskStalled
		}
		described.HasOldMembership = own.HasOldMembership
		status.Members, status.LacksSecondDisk = append(status.Members, described), status.LacksSecondDisk || own.LacksSecondDisk
	}
	return status, unheard
}

// listNamedMachines returns the machines in the group of each match of pattern.
func (w *world) listNamedMachines(pattern *regexp.Regexp, group int, text string) (machines []*machine) {
	for _, match := range pattern.FindAllStringSubmatch(text, -1) {
		for _, name := range strings.FieldsFunc(match[group], func(r rune) bool { return r == ',' || r == ' ' }) {
			machines = append(machines, w.machines[name[0]-'1'])
		}
	}
	return machines
}

// followAdvice takes one alternative of step, and reports whether that was a forced recovery. It starts no machine unless canStart.
func (w *world) followAdvice(step string, canStart bool) (isRecovery bool) {
	started, repaired := w.listNamedMachines(startPattern, 1, step), w.listNamedMachines(repairPattern, 1, step)
	trusted, hosts := w.listNamedMachines(trustPattern, 1, step), w.listNamedMachines(recoverPattern, 2, step)
	isAdvisedRunning := slices.ContainsFunc(started, func(m *machine) bool { return m.process != nil })
	switch {
	case strings.HasPrefix(step, "Restore the network between") || isAdvisedRunning && strings.Contains(step, "restore the network to"):
		w.counts["advised link repair"]++
		w.network.cuts = [idLimit][idLimit]cut{}
	case strings.Contains(step, "Repair what the warnings name") && canStart:
		for _, m := range w.machines {
			m.fullUntil = 0
		}
	case len(repaired) > 0 && (len(started) == 0 || !canStart || w.drawChance(0.5)):
		w.counts["advised repair"]++
		for _, m := range repaired {
			m.fullUntil = 0
		}
	case len(started) > 0 && canStart:
		w.counts["advised start"]++
		if strings.Contains(step, "one of") {
			started = []*machine{choose(w, started...)}
		}
		for _, m := range started {
			if m.start(); strings.Contains(step, "empty data directory") && m.disk.readCounter().ClusterEpoch < w.getLatestEpoch() {
				m.startEmpty()
			}
		}
	case len(trusted) > 0:
		w.counts["advised trust-disk"]++
		if match := trustedPattern.FindStringSubmatch(step); match != nil {
			w.random.Shuffle(len(trusted), func(i, j int) { trusted[i], trusted[j] = trusted[j], trusted[i] })
			trusted = trusted[:match[1][0]-'0']
		}
		w.trustDisks(trusted...)
	case len(hosts) > 0:
		w.counts["advised recovery"]++
		result := hosts[0].startRecovery(core.RecoveryOptions{Survivors: strings.Split(recoverPattern.FindStringSubmatch(step)[1], ",")})
		// A controller without quorum writes nothing, so only this attempt shows that its disk is full.
		if w.advance(recoveryCommandTimeout); *result != nil && hosts[0].fullUntil == 0 {
			w.reportViolation("advised recovery", "%q: %v", step, *result)
		}
		return true
	case canStart:
		w.reportViolation("advice without a step", "%q", step)
	}
	return false
}

// damageControllers gives each machine one lasting fault, or none. One keeps its disk and runs. A machine that is off keeps its disk too.
func (w *world) damageControllers() {
	spared := choose(w, slices.DeleteFunc(slices.Clone(w.machines), func(m *machine) bool { return m.process == nil })...)
	for _, m := range w.machines {
		switch draw := w.random.IntN(10); {
		case m.process == nil:
		case draw < 2:
			m.crash()
			m.start()
		case m == spared:
		case draw < 5:
			m.crash()
		case draw < 7:
			w.writeTrace("empty the disk of %d", m.id)
			m.startEmpty()
		case draw < 8:
			w.writeTrace("fill the disk of %d", m.id)
			m.fullUntil = maxRunTime
		}
	}
}

// checkAdviceRestoresQuorum follows the Next line of the status until a write succeeds.
func (w *world) checkAdviceRestoresQuorum() {
	canStart, hasCut, promise := w.drawChance(0.6), w.network.cuts != [idLimit][idLimit]cut{}, ""
	var steps []string
	for w.advance(5 * time.Second); !w.waitForWrite(resumeTimeout); w.advance(5 * time.Second) {
		step := advice.RestoreQuorum(w.readClusterStatus())
		w.writeTrace("next: %s", step)
		if steps = append(steps, step); len(steps) > maxAdviceCount {
			w.reportViolation("advice restores quorum", "can_start=%t steps=%q", canStart, steps)
		}
		if w.followAdvice(step, canStart) && promise != "" {
			w.reportViolation("advice loses nothing", "%q follows %q", step, promise)
		}
		// A controller that is cut off may have lost its disk unseen.
		if canStart && !hasCut && strings.Contains(step, "loses nothing") {
			promise = step
		}
	}
}

func TestSeedsThatFollowTheAdvice(t *testing.T) {
	createWorld := func(seed uint64, trace func(string)) *world {
		w := newLastingWorld(seed, trace, func(w *world) {
			if w.drawChance(0.3) {
				w.counts["earlier recovery"]++
				w.recoverInFirstRegion()
			}
			if w.damageControllers(); w.drawChance(0.3) {
				from, to := choose(w, w.listVoters()...), choose(w, w.machines...)
				w.network.cuts[from.id][to.id].active, w.network.cuts[to.id][from.id].active = true, w.drawChance(0.5)
			}
			w.checkAdviceRestoresQuorum()
		})
		w.profile.startsPerRegion = w.drawChance(0.6)
		return w
	}
	runSeeds(t, createWorld, []string{"advised link repair", "advised start", "advised repair", "advised trust-disk", "advised recovery", "earlier recovery"})
}

// recoverInFirstRegion switches the other regions off, and forces a recovery if the first lacks quorum.
func (w *world) recoverInFirstRegion() {
	var names []string
	for _, m := range w.machines {
		if m.region == w.machines[0].region {
			names = append(names, strconv.Itoa(int(m.id)))
		} else {
			m.crash()
		}
	}
	w.advance(5 * time.Second)
	w.machines[0].startRecovery(core.RecoveryOptions{Survivors: names})
	w.advance(recoveryCommandTimeout)
}

func TestStatusCountsOnlyVotersThatReachEachOther(t *testing.T) {
	w := startThreeOneOne()
	w.transferLeaderTo(w.machines[0])
	w.network.cuts[4][5].active = true
	w.advance(3 * time.Second)
	status := w.machines[0].process.core.Status()
	var members []*apiv1.MemberStatus
	for _, member := range status.Members {
		members = append(members, adminapi.DescribeMember(member))
	}
	if status.FailureTolerance != 0 || !slices.Equal(members[4].SilentMembers, []string{"4"}) {
		t.Errorf("status = %+v, expected no failure tolerance, and that controller 5 does not hear 4", status)
	}
	if diagnosis.KeepsQuorum(members, []string{"east"}) || !diagnosis.KeepsQuorum(members, []string{"west"}) {
		t.Error("expected that quorum survives the loss of the west, and not that of the east")
	}
}

func TestStandbyAdvisesTheRepairOfTheLinkBetweenTheVoters(t *testing.T) {
	w := startThreeOneOne()
	w.machines[4].crash()
	w.network.cuts[1][4].active = true
	w.advance(5 * time.Second)
	status := &apiv1.ClusterStatus{Controller: "2"}
	for _, member := range w.machines[1].process.core.Status().Members {
		status.Members = append(status.Members, adminapi.DescribeMember(member))
	}
	if step := advice.RestoreQuorum(status, nil); step != "Restore the network between 4 and 1." {
		t.Errorf("step = %q, expected the repair of the link", step)
	}
}
