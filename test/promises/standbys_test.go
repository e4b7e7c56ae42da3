package promises

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
)

const (
	// failoverBound is the time within which writes resume after the leader's death.
	failoverBound = 3 * time.Second
	// demotionTimeout covers an election and the 5 s after which a standby replaces a dead voter.
	demotionTimeout = 15 * time.Second
)

var standbyEpisodes = []episode{
	{"unattended fire", (*injector).runUnattendedFire},
	{"fire during a replacement", (*injector).runFireDuringReplacement},
	{"isolated standbys", (*injector).runIsolatedEast},
	{"old disk of a voter", (*injector).runStaleVoter},
	{"recovery from standbys", (*injector).runStandbyRecovery},
}

// runWithStandbys checks the promises with voter_placement: per_region, three controllers in the east, and limits of 10 s.
func runWithStandbys(t *testing.T) {
	c := startCluster(t, selectDirectory(t, "standbys"), 10*time.Second)
	c.startRelays()
	j := &injector{c, rand.New(rand.NewPCG(*firstSeed, 0))}
	c.requireNoError(waitUntil(convergenceTimeout, c.checkHealth))
	if *outputDirectory != "" {
		defer c.saveHistory()
	}
	defer c.workers.Wait()
	defer c.stopWorkload()
	c.startControlWorkload(*firstSeed)
	c.startTrafficWorkload(*firstSeed)

	isHealthy := j.setPlacement("per_region")
	for _, index := range j.random.Perm(len(standbyEpisodes)) {
		if isHealthy {
			j.logEvent("episode: %s", standbyEpisodes[index].name)
			standbyEpisodes[index].run(j)
			isHealthy = j.waitForHealth()
		}
	}
	isHealthy = isHealthy && j.setPlacement("all")
	c.stopWorkload()
	c.workers.Wait()
	if isHealthy {
		c.settleWrites()
	}
	c.loadHostEvents()
	c.reportVerdicts(func(check string) bool {
		return strings.HasPrefix(check, "P") || slices.Contains([]string{checkBlocks, checkRecovery, checkConvergence}, check)
	})
}

// setPlacement reports whether the voters follow.
func (j *injector) setPlacement(placement string) bool {
	j.logEvent("voter_placement: %s", placement)
	j.requireNoError(waitUntil(convergenceTimeout, func() error {
		_, err := j.runAsAdmin("kind: ClusterSettings\nvoter_placement: "+placement+"\n", "apply", "-f", "-")
		return err
	}))
	j.hasStandbys = placement == "per_region"
	return j.waitForHealth() && j.expectVoterCount(map[bool]int{false: 5, true: 3}[j.hasStandbys])
}

// splitControllers returns the east's controllers, with its voter first, and the other two.
func (j *injector) splitControllers() (east, others []*node) {
	east, others = slices.Clone(j.Controllers[:3]), j.shuffleNodes(j.Controllers[3:])
	j.requireNoError(waitUntil(convergenceTimeout, func() error {
		index := slices.IndexFunc(east, func(n *node) bool { return slices.Contains(j.listVoters(), n.Name) })
		if index < 0 {
			return errors.New("the east has no voter")
		}
		east[0], east[index] = east[index], east[0]
		return nil
	}))
	return east, others
}

// listVoters asks the last controller, which is outside the east.
func (j *injector) listVoters() (names []string) {
	status, _ := j.fetchStatus(j.admin[len(j.admin)-1])
	for _, member := range slices.DeleteFunc(status.GetMembers(), func(member *apiv1.MemberStatus) bool { return !member.Voter }) {
		names = append(names, member.Name)
	}
	return names
}

func (j *injector) expectVoterCount(expected int) bool {
	return j.expectWithin(checkConvergence, fmt.Sprint(expected, " controllers vote"), demotionTimeout, func() error {
		if voters := j.listVoters(); len(voters) != expected {
			return fmt.Errorf("voters=%q", voters)
		}
		return nil
	})
}

func (j *injector) transferLeader(target *node) {
	j.requireNoError(waitUntil(convergenceTimeout, func() error {
		_, err := j.runAsAdmin("", "cluster", "transfer-leader", target.Name)
		return err
	}))
}

// expectWrite requires that a write of the workload that starts from now on is acknowledged within timeout.
func (j *injector) expectWrite(description string, timeout time.Duration) {
	start := j.readClock()
	j.expectWithin(checkConvergence, description, timeout, func() error {
		j.mutex.Lock()
		defer j.mutex.Unlock()
		for _, w := range slices.Backward(j.Writes) {
			if first := w.Attempts[0]; first.Start > start && first.Applied {
				return nil
			}
		}
		return errors.New("no write was acknowledged")
	})
}

// runUnattendedFire loses the east with the leader for longer than both limits, and then restarts each survivor.
// The east keeps its vote, and may have committed with either survivor, so the operator vouches for each restarted disk.
func (j *injector) runUnattendedFire() {
	east, survivors := j.splitControllers()
	j.transferLeader(east[0])
	j.injectFault(faultPause, east...)
	start := j.readClock()
	j.expectWrite("writes resume after the fire", failoverBound)
	j.expectVoterCount(3)
	time.Sleep(start + j.Limit - j.readClock())
	j.recordInterval(&j.Serving, start)
	afterLimit := j.readClock()
	time.Sleep(j.Limit + time.Second)
	j.recordInterval(&j.Serving, afterLimit)
	for _, survivor := range survivors {
		j.injectFault(faultKill, survivor)
		j.restoreNodes(diskIntact, survivor)
		j.requireNoError(waitUntil(convergenceTimeout, func() error {
			_, err := runHoldfast("", "cluster", "trust-disk", "--data-dir", survivor.DataDirectory)
			return err
		}))
		j.expectWrite("writes resume after a restart of "+survivor.Name, demotionTimeout)
		j.expectWithin(checkConvergence, survivor.Name+" has quorum", demotionTimeout, func() error {
			if status, _ := j.fetchStatus(j.admin[slices.Index(j.Controllers, survivor)]); !status.GetQuorum() {
				return errors.New("no quorum")
			}
			return nil
		})
		// The other survivor's next process must hear of this renewal.
		time.Sleep(500 * time.Millisecond)
	}
}

// runFireDuringReplacement kills the east's standbys at about the time at which one replaces its dead voter.
func (j *injector) runFireDuringReplacement() {
	east, others := j.splitControllers()
	j.transferLeader(others[0])
	start := j.readClock()
	j.injectFault(faultKill, east[0])
	j.sleepBetween(4800*time.Millisecond, 5200*time.Millisecond)
	j.injectFault(faultKill, east[1:]...)
	j.expectWrite("writes continue after the fire", failoverBound)
	j.recordInterval(&j.Serving, start)
	j.restoreNodes(chooseOne(j.random, diskIntact, diskEmpty), east...)
}

// runIsolatedEast cuts off the leader and both standbys, which are a majority of the controllers, past the first limit.
func (j *injector) runIsolatedEast() {
	east, others := j.splitControllers()
	j.transferLeader(east[0])
	j.logEvent("partition %v", listNames(east))
	j.partitionNodes(east, others)
	start := j.readClock()
	time.Sleep(j.Limit + 2*time.Second)
	appendEvent(&j.recorder, &j.Outages, outage{interval: j.measureSince(start), Survivors: listNames(east), Partial: true})
	j.recordInterval(&j.Serving, start)
	j.healPartition()
}

// runStaleVoter commits writes on two voters only, and starts one of them without those, beside the third voter and both standbys.
func (j *injector) runStaleVoter() {
	east, holders := j.splitControllers()
	j.injectFault(faultPause, east...)
	j.copyDisks(holders[0])
	j.expectWrite("two voters commit", failoverBound)
	j.injectFault(faultKill, holders...)
	start := j.readClock()
	j.restoreNodes(diskOld, holders[0])
	j.restoreNodes(diskIntact, east...)
	time.Sleep(5 * time.Second)
	j.recordOutage(start, nil)
	j.restoreNodes(diskIntact, holders[1])
}

// runStandbyRecovery loses all three voters. The standbys enforce a block, and a recovery makes one of them the voter.
func (j *injector) runStandbyRecovery() {
	east, others := j.splitControllers()
	adminName, _, adminEndpoints := j.enrollAdmin()
	lost, standbys := append(others, east[0]), east[1:]
	j.injectFault(faultKill, lost...)
	j.blockAtSurvivor(standbys[0], adminName)
	j.probeRemovedAdmin(adminName, adminEndpoints)
	j.recoverWithout(lost, standbys, j.formatRecovery(standbys))
}
