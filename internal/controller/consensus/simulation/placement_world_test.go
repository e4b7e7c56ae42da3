package simulation

import (
	"slices"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/wirrin-logistics/holdfast/internal/controller/consensus/core"
	"github.com/wirrin-logistics/holdfast/internal/ids"
	peerv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/peer/v1"
)

// These list the region of each controller. Each keeps three regions without its last controller, and after a commandMoveSecond.
var (
	threeOneOne = []string{"east", "east", "central", "west", "east"}
	twoTwoOne   = []string{"east", "east", "central", "west", "central"}
	fourRegions = []string{"east", "east", "central", "west", "north"}
	fourTwoOne  = []string{"east", "east", "central", "west", "east", "central", "east"}
)

func (w *world) createMachines(regions []string) {
	w.machines = nil
	for i, region := range regions {
		w.machines = append(w.machines, &machine{world: w, id: ids.Controller(i + 1), region: region})
	}
}

// newPlacedWorld is newWorld for a cluster that has one voter in each region, at least at times.
func newPlacedWorld(seed uint64, trace func(string)) *world {
	w := newWorld(seed, trace)
	w.createMachines(choose(w, threeOneOne, threeOneOne, twoTwoOne, fourRegions, fourTwoOne))
	w.profile.placesVoters, w.profile.growsFromOne = true, false
	w.profile.changesPlacement = w.drawChance(0.4)
	w.profile.startsPerRegion = !w.profile.changesPlacement || w.drawChance(0.5)
	w.writeTrace("profile %+v with %d members", w.profile, len(w.machines))
	return w
}

func TestSeedsWithStandbys(t *testing.T) {
	runSeeds(t, newPlacedWorld, []string{
		"acknowledged write", "linearizable read", "NO_QUORUM", "login without quorum", "state older than 20 minutes", "empty disk", "old disk",
		"old disk without a witness", "rejoined", "snapshot copied", "recovery", "adopted write", "fenced", "trust-disk", "partition",
		"region fire", "region fire during a change", "write with standbys", "write with two voters",
	})
}

// configuration is a set of voters that takes effect at index.
type configuration struct {
	index      uint64
	voters     []*machine
	hasStandby bool
}

func (c configuration) isMajority(matches func(*machine) bool) bool {
	return 2*countMachines(c.voters, matches) > len(c.voters)
}

func countMachines(machines []*machine, matches func(*machine) bool) (count int) {
	for _, m := range machines {
		if matches(m) {
			count++
		}
	}
	return count
}

func (d disk) readLogEnd() []uint64 {
	if count := len(d.log.GetEntries()); count > 0 {
		return []uint64{d.readCounter().ClusterEpoch, d.log.Entries[count-1].Term, d.log.Entries[count-1].Index}
	}
	return []uint64{d.readCounter().ClusterEpoch, d.log.GetBase().GetTerm(), d.log.GetBase().GetIndex()}
}

// readConfigurations returns the configurations in the most up-to-date log on any disk, oldest first, and the position
// among them of the earliest that a leader may still use.
func (w *world) readConfigurations() (configurations []configuration, firstActive int) {
	log := slices.MaxFunc(w.machines, func(a, b *machine) int { return slices.Compare(a.disk.readLogEnd(), b.disk.readLogEnd()) }).disk.log
	add := func(index uint64, membership *peerv1.Membership) {
		added := configuration{index: index}
		for _, member := range membership.GetMembers() {
			if added.hasStandby = added.hasStandby || member.Standby; !member.Learner {
				added.voters = append(added.voters, w.machines[member.Controller.Id-1])
			}
		}
		configurations = append(configurations, added)
	}
	add(log.GetBase().GetIndex(), log.GetBase().GetMembership())
	for _, entry := range log.GetEntries() {
		if entry.Type == peerv1.EntryType_ENTRY_TYPE_MEMBERSHIP {
			change, membership := new(raftpb.ConfChange), new(peerv1.Membership)
			requireNoError(proto.Unmarshal(entry.Data, change))
			requireNoError(membership.UnmarshalVT(change.Context))
			add(entry.Index, membership)
		}
	}
	// A leader proposes a change only once it has applied the one before.
	return configurations, max(len(configurations)-2, 0)
}

func (w *world) listActiveConfigurations() []configuration {
	configurations, firstActive := w.readConfigurations()
	return configurations[firstActive:]
}

// checkDurableVoters requires a majority of the voters at the write's index, or of the configuration before or of a later one.
func (w *world) checkDurableVoters(command appliedCommand) {
	configurations, _ := w.readConfigurations()
	if command.Index <= configurations[0].index || slices.ContainsFunc(w.machines, func(m *machine) bool { return m.degraded || m.held }) {
		return
	}
	position := countConfigurationsBefore(configurations, command.Index) - 1
	if configurations[position].hasStandby {
		w.counts["write with standbys"]++
	}
	if len(configurations[position].voters) == 2 {
		w.counts["write with two voters"]++
	}
	isDurable := func(c configuration) bool {
		return c.isMajority(func(m *machine) bool { return m.disk.holdsCommand(command) })
	}
	// The log may have been compacted just after the configuration before.
	if position > 0 && !slices.ContainsFunc(configurations[position-1:], isDurable) {
		w.reportViolation("P1 durable majority", "%+v was acknowledged without a majority of the voters", command)
	}
}

func countConfigurationsBefore(configurations []configuration, index uint64) int {
	if i := slices.IndexFunc(configurations, func(c configuration) bool { return c.index >= index }); i >= 0 {
		return i
	}
	return len(configurations)
}

// lacksRunningVoters reports whether no configuration that may be in use has a running majority.
func (w *world) lacksRunningVoters() bool {
	configurations := w.listActiveConfigurations()
	return len(configurations) > 1 && !slices.ContainsFunc(configurations, func(c configuration) bool {
		return c.isMajority(func(m *machine) bool { return m.process != nil })
	})
}

// keepsVoterDisks reports whether every majority of the voters includes an intact disk without target's.
func (w *world) keepsVoterDisks(target *machine) bool {
	return !slices.ContainsFunc(w.listActiveConfigurations(), func(c configuration) bool {
		return c.isMajority(func(m *machine) bool { return m == target || m.degraded || w.isRemovable(m) }) ||
			countMachines(c.voters, func(m *machine) bool { return m == target || m.degraded }) > 1
	})
}

// burnRegion switches off every controller of target's region, often just as a change of the voters enters a log.
func (w *world) burnRegion(target *machine, duration time.Duration) {
	burn := func(name string) {
		w.recordFault(name, target, duration)
		for _, m := range w.machines {
			if m.region == target.region {
				w.reboot(m, 4*time.Second+duration)
			}
		}
	}
	if w.drawChance(0.5) {
		burn("region fire")
		return
	}
	readLastChange := func() uint64 {
		configurations := w.listActiveConfigurations()
		return configurations[len(configurations)-1].index
	}
	lastChange, deadline := readLastChange(), w.now+8*time.Second
	var poll func()
	poll = func() {
		switch {
		case !w.faulty || w.now > deadline:
		case readLastChange() != lastChange && len(w.listActiveConfigurations()) > 1:
			burn("region fire during a change")
		default:
			w.schedule(w.drawDuration(60*time.Millisecond), poll)
		}
	}
	poll()
}

// recoverLostVoters is the operator of a cluster in which so many voters have lost their disks, such as one of two, that it can never elect a leader.
func (w *world) recoverLostVoters() {
	hasLostMajority := func(c configuration) bool {
		return !c.isMajority(func(m *machine) bool { return !m.degraded || m.disk.readCounter().RaftId != 0 })
	}
	if w.recovery != nil || w.findLeader() != nil || !slices.ContainsFunc(w.listActiveConfigurations(), hasLostMajority) {
		return
	}
	survivors := slices.DeleteFunc(slices.Clone(w.machines), func(m *machine) bool { return m.degraded || w.isRemovable(m) || !m.process.isRunning() })
	if len(survivors) > 0 {
		w.counts["recovery after lost voters"]++
		w.runRecovery(survivors)
	}
}

// hasPlacedVoters reports whether p's voters are those that its state asks for, and all others are standbys.
func (p *process) hasPlacedVoters() bool {
	voterCounts := map[string]int{}
	for _, member := range p.core.Status().Members {
		switch {
		case member.Role == core.RoleVoter:
			voterCounts[member.Region]++
		case member.Role != core.RoleStandby || !p.state.isPerRegion:
			return false
		}
	}
	for _, controller := range p.state.Controllers() {
		if p.state.isPerRegion && voterCounts[controller.Region] != 1 {
			return false
		}
	}
	return true
}

// mayDifferInRegion allows for a commandMoveSecond, which changes no machine's delays.
func (w *world) mayDifferInRegion(a, b *machine) bool {
	return a.region != b.region || w.profile.changesPlacement && a != b && (a.id == 2 || b.id == 2)
}
