package promises

import (
	"encoding/json"
	"fmt"
	"slices"
	"strings"
	"syscall"
	"time"
)

// An episode starts with a healthy cluster. Faults that it leaves are ended afterwards.
type episode struct {
	name string
	run  func(*injector)
}

var (
	// requiredEpisodes run once in every run, so that the shortest run gives every check some events.
	requiredEpisodes = []episode{
		{"lease expiry", (*injector).runLeaseExpiry},
		{"stale disk in a bare majority", (*injector).runStaleMajority},
		{"revocation", (*injector).runRevocation},
		{"pending block", (*injector).runPendingBlock},
		{"removed admin", (*injector).runRemovedAdmin},
		{"staff revocation", (*injector).runStaffRevocation},
	}
	randomEpisodes = append([]episode{
		{"minority loss", (*injector).runMinorityLoss},
		{"majority loss", (*injector).runMajorityLoss},
		{"loss of all controllers", (*injector).runTotalLoss},
		{"router loss", (*injector).runRouterLoss},
		{"revocation during minority loss", (*injector).runDegradedRevocation},
		{"maintenance", (*injector).runMaintenance},
		{"interrupted rejoin", (*injector).runInterruptedRejoin},
		{"churn", (*injector).runChurn},
		{"churn", (*injector).runChurn},
		{"forced recovery", (*injector).runForcedRecovery},
		{"restore", (*injector).runRestore},
	}, requiredEpisodes...)
	partitionEpisodes = []episode{
		{"minority partition", (*injector).runMinorityPartition},
		{"partition churn", (*injector).runPartitionChurn},
	}
)

// repairPeriod allows for silence detection, a takeover and a reroute, twice over.
const repairPeriod = 5 * time.Second

// runMaintenance moves the leader, rotates a signing key and drains routers, none of which may affect a client.
func (j *injector) runMaintenance() {
	start := j.readClock()
	for range 4 {
		controller, router := chooseOne(j.random, j.Controllers...).Name, chooseOne(j.random, j.Routers...).Name
		for _, arguments := range chooseOne(j.random,
			[][]string{{"cluster", "transfer-leader", controller}},
			[][]string{{"cluster", "rotate-signing-key", controller}},
			[][]string{{"router", "drain", router}, {"router", "undrain", router}},
		) {
			j.logEvent("%s", strings.Join(arguments, " "))
			j.expectWithin(checkConvergence, strings.Join(arguments, " "), 15*time.Second, func() error {
				_, err := j.runAsAdmin("", arguments...)
				return err
			})
			j.sleepBetween(500*time.Millisecond, 1500*time.Millisecond)
		}
	}
	j.recordInterval(&j.Serving, start)
}

// runInterruptedRejoin replaces the disks of two controllers, and crashes random controllers while those rejoin.
func (j *injector) runInterruptedRejoin() {
	lost := j.shuffleControllers()[:2]
	j.copyDisks(lost...)
	j.injectFault(faultKill, lost...)
	j.restoreNodes(chooseOne(j.random, diskEmpty, diskOld), lost...)
	for range 6 {
		j.sleepBetween(0, 700*time.Millisecond)
		crashed := j.shuffleNodes(j.Controllers)[:1+j.random.IntN(len(j.Controllers))]
		j.injectFault(faultKill, crashed...)
		for _, n := range crashed {
			disk := diskIntact
			if slices.Contains(lost, n) {
				disk = chooseOne(j.random, diskIntact, diskEmpty, diskOld)
			}
			j.restoreNodes(disk, n)
		}
	}
}

func (j *injector) runMinorityLoss() {
	lost := j.shuffleControllers()[:1+j.random.IntN(2)]
	j.copyDisks(lost...)
	start := j.readClock()
	for _, n := range lost {
		j.injectFault(chooseOne(j.random, faultKill, faultKill, faultPause, faultTerminate), n)
	}
	j.sleepBetween(time.Second, 4*time.Second)
	for _, n := range lost {
		j.restoreNodes(chooseOne(j.random, diskIntact, diskEmpty, diskOld), n)
	}
	j.sleepBetween(time.Second, 2*time.Second)
	j.recordInterval(&j.Serving, start)
}

// runMinorityPartition isolates one or two controllers, which clients still reach. An edge router joins them,
// or the partition outlasts both limits if they are short.
func (j *injector) runMinorityPartition() {
	controllers, minorityCount := j.shuffleControllers(), 1+j.random.IntN(2)
	minority, duration := slices.Clone(controllers[:minorityCount]), 2*time.Second
	event := outage{Partial: true, Survivors: listNames(minority)}
	if j.random.IntN(3) == 0 && j.Limit < time.Minute {
		duration = 2 * j.Limit
	} else if j.random.IntN(2) == 0 {
		minority = append(minority, chooseOne(j.random, j.selectRouters("edge")...))
	}
	j.logEvent("partition %v", listNames(minority))
	j.partitionNodes(minority, controllers[minorityCount:])
	start := j.readClock()
	j.sleepBetween(duration, duration+4*time.Second)
	event.interval = j.measureSince(start)
	appendEvent(&j.recorder, &j.Outages, event)
	j.recordInterval(&j.Serving, start)
	j.healPartition()
}

// runPartitionChurn changes the partition faster than elections end. Some controllers may reach both sides.
func (j *injector) runPartitionChurn() {
	for range 10 {
		controllers := j.shuffleControllers()
		first := controllers[:1+j.random.IntN(2)]
		second := controllers[len(first)+j.random.IntN(3):]
		j.logEvent("partition %v from %v", listNames(first), listNames(second))
		j.partitionNodes(first, second)
		j.sleepBetween(100*time.Millisecond, 2*time.Second)
		j.healPartition()
	}
}

// loseMajority leaves one or two controllers, and returns them and the start of the outage.
func (j *injector) loseMajority() (survivors []*node, start time.Duration) {
	controllers, lostCount := j.shuffleControllers(), 3+j.random.IntN(2)
	j.injectRandomFaults(controllers[:lostCount]...)
	return controllers[lostCount:], j.readClock()
}

// runMajorityLoss restarts every edge router, and sometimes every host, without quorum.
func (j *injector) runMajorityLoss() {
	survivors, start := j.loseMajority()
	time.Sleep(2 * time.Second)
	j.recordInterval(&j.Serving, start)
	restarted := j.selectRouters("edge")
	if j.random.IntN(2) == 0 {
		restarted = append(restarted, j.hosts...)
		defer j.recordInterval(&j.Disruptions, j.readClock())
	}
	j.restartHosting(restarted)
	j.recordOutage(start, survivors)
}

func (j *injector) restartHosting(nodes []*node) {
	j.injectFault(faultKill, nodes...)
	j.restoreNodes(chooseOne(j.random, diskIntact, diskEmpty), nodes...)
	j.expectWithin(checkHosting, "services return without quorum", 5*time.Second, j.checkDials)
}

// runLeaseExpiry keeps quorum away past both limits, if they are short. It blocks a device and an admin, removes two transit routers and restarts a survivor.
func (j *injector) runLeaseExpiry() {
	target := j.openRevocationTarget()
	adminName, _, adminEndpoints := j.enrollAdmin()
	survivors, start := j.loseMajority()
	block := j.revokeIdentity(target.Name(), "block")
	block.Bound = degradedRevocationBound
	appendEvent(&j.recorder, &j.Revocations, block)
	j.blockAtSurvivor(survivors[0], adminName)
	j.probeRemovedAdmin(adminName, adminEndpoints)
	time.Sleep(revocationBound)
	j.recordInterval(&j.Serving, start)
	j.restartHosting(j.selectRouters("edge"))

	// Streams whose egress has just restarted must resume before the next fault.
	time.Sleep(2 * time.Second)
	j.injectFault(faultKill, survivors[0])
	j.restoreNodes(diskIntact, survivors[0])
	time.Sleep(restartAllowance)
	transit, repairStart := j.shuffleNodes(j.selectRouters("transit"))[:2], j.readClock()
	j.injectRandomFaults(transit...)
	time.Sleep(repairPeriod)
	j.recordInterval(&j.Repairs, repairStart)
	j.restoreNodes(diskIntact, transit...)
	if j.Limit < time.Minute {
		time.Sleep(start + 2*j.Limit + time.Second - j.readClock())
	}
	j.recordOutage(start, survivors)
}

// runStaleMajority commits writes on three controllers only. It then starts one of them without those writes,
// together with the two that never had them. If that member voted, the writes would be lost.
func (j *injector) runStaleMajority() {
	controllers := j.shuffleControllers()
	holders, lagging := controllers[:3], controllers[3:]
	j.injectRandomFaults(lagging...)
	j.copyDisks(holders[0])
	// This covers an election, and the half second in which routers hear a disk counter.
	time.Sleep(1500 * time.Millisecond)
	j.injectFault(faultKill, holders...)
	start := j.readClock()
	if j.random.IntN(2) == 0 {
		// Only the transit routers remain as witnesses.
		edges := j.selectRouters("edge")
		j.injectFault(faultKill, edges...)
		j.restoreNodes(diskEmpty, edges...)
	}
	j.restoreNodes(chooseOne(j.random, diskOld, diskOld, diskEmpty), holders[0])
	j.restoreNodes(diskIntact, lagging...)
	time.Sleep(5 * time.Second)
	j.recordOutage(start, nil)
}

// runTotalLoss removes every controller, then one transit router.
func (j *injector) runTotalLoss() {
	j.injectRandomFaults(j.shuffleControllers()...)
	start := j.readClock()
	j.sleepBetween(2*time.Second, 4*time.Second)
	j.injectRandomFaults(chooseOne(j.random, j.selectRouters("transit")...))
	j.sleepBetween(time.Second, 3*time.Second)
	j.recordOutage(start, nil)
}

// runRouterLoss removes an edge router and up to two transit routers, which leaves every stream a path.
func (j *injector) runRouterLoss() {
	lost := append(j.shuffleNodes(j.selectRouters("transit"))[:j.random.IntN(3)], chooseOne(j.random, j.selectRouters("edge")...))
	j.copyDisks(lost...)
	start := j.readClock()
	j.injectRandomFaults(lost...)
	time.Sleep(repairPeriod)
	j.recordInterval(&j.Repairs, start)
	j.restoreNodes(chooseOne(j.random, diskIntact, diskEmpty, diskOld), lost...)
}

// runChurn toggles random nodes in quick succession. One controller may also lose its disk, repeatedly.
func (j *injector) runChurn() {
	nodes := j.Controllers
	if j.random.IntN(2) == 0 {
		nodes = slices.Concat(j.Controllers, j.Controllers, j.Routers, j.hosts)
		defer j.recordInterval(&j.Disruptions, j.readClock())
	}
	diskless := chooseOne(j.random, j.Controllers...)
	for range 30 {
		switch n := chooseOne(j.random, nodes...); {
		case n.fault == nil:
			j.injectRandomFaults(n)
		case n == diskless:
			j.restoreNodes(chooseOne(j.random, diskIntact, diskEmpty), n)
		default:
			j.restoreNodes(diskIntact, n)
		}
		j.sleepBetween(0, 600*time.Millisecond)
	}
}

func (j *injector) runForcedRecovery() {
	controllers, lostCount := j.Controllers, 3
	if j.random.IntN(2) == 0 {
		controllers, lostCount = j.shuffleControllers(), 3+j.random.IntN(2)
	}
	lost, survivors := controllers[:lostCount], controllers[lostCount:]
	arguments := j.formatRecovery(survivors)
	_, err := runHoldfast("", arguments...)
	j.expect(checkRecovery, err != nil, "recovery is refused while a leader is reachable")

	// Paused survivors fall behind, so that the lost region acknowledges writes that only it holds.
	lagging := survivors[:j.random.IntN(len(survivors)+1)]
	if lostCount == 3 {
		j.injectRandomFaults(lagging...)
		time.Sleep(1500 * time.Millisecond)
	}
	j.injectFault(faultKill, lost...)
	j.recoverWithout(lost, survivors, arguments)
}

// formatRecovery returns the arguments of a recovery on one of survivors.
func (j *injector) formatRecovery(survivors []*node) []string {
	return []string{"-o", "json", "cluster", "recover", "--data-dir", chooseOne(j.random, survivors...).DataDirectory, "--survivors", strings.Join(listNames(survivors), ","), "--confirm"}
}

// recoverWithout runs the recovery that arguments describe, and lets lost, which are killed, return.
func (j *injector) recoverWithout(lost, survivors []*node, arguments []string) {
	start := j.readClock()
	j.restoreNodes(diskIntact, survivors...)
	time.Sleep(1500 * time.Millisecond)
	j.recordOutage(start, nil)

	var response struct {
		Epoch            uint64 `json:"cluster_epoch"`
		LastAdoptedIndex uint64 `json:"last_adopted_index"`
	}
	if !j.expectWithin(checkRecovery, "forced recovery succeeds", 15*time.Second, func() error { return runJSON(&response, arguments...) }) {
		return
	}
	oneRegionLost := !slices.ContainsFunc(lost, func(n *node) bool { return n.Region != lost[0].Region })
	j.recordRecovery(recovery{j.measureSince(start), response.LastAdoptedIndex, response.Epoch, oneRegionLost})

	// Routers persist the new epoch within this time. The excluded members then return with their old disks.
	time.Sleep(time.Second)
	if j.random.IntN(2) == 0 {
		j.injectFault(faultKill, survivors...)
		j.restoreNodes(diskIntact, survivors...)
	}
	j.restoreNodes(diskIntact, lost...)
	for _, n := range lost {
		j.expectWithin(checkRecovery, n.Name+" of the old epoch exits", 15*time.Second, n.CheckExited)
		_ = n.Signal(syscall.SIGKILL)
		j.requireNoError(waitUntil(convergenceTimeout, n.CheckExited))
		n.fault = &fault{interval: interval{Start: start}, Node: n.Name, Kind: faultKill, Role: n.role}
	}
	j.restoreNodes(diskEmpty, lost...)
}

func (j *injector) runRestore() {
	path := j.resolvePath(fmt.Sprint("backup-", j.lastID.Add(1)))
	var backup struct{ Index uint64 }
	j.requireNoError(runJSON(&backup, "--identity", j.AdminIdentity, "-o", "json", "backup", "--out", path))
	time.Sleep(500 * time.Millisecond)
	controllers := j.shuffleControllers()
	j.injectFault(faultKill, controllers...)
	start, first, lastEpoch := j.readClock(), controllers[0], backup.Index>>40
	j.requireNoError(replaceDirectory(first.DataDirectory, ""))
	_, err := runHoldfast("", "restore", "-f", path, "--config", first.Command[len(first.Command)-1], "--confirm")
	j.requireNoError(err)
	j.recordRecovery(recovery{j.measureSince(start), backup.Index, lastEpoch + 1, false})
	j.restoreNodes(diskIntact, first)
	j.restoreNodes(diskEmpty, controllers[1:]...)
}

func (j *injector) recordRecovery(event recovery) {
	j.logEvent("recovered: %+v", event)
	appendEvent(&j.recorder, &j.Recoveries, event)
}

func runJSON[Document any](document *Document, arguments ...string) error {
	output, err := runHoldfast("", arguments...)
	if err != nil {
		return err
	}
	return json.Unmarshal(output, document)
}
