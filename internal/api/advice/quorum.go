// Package advice words the next step for an operator. It suggests only a step that can work in the state that it is given,
// and depends on nothing but the API's messages, so a client can apply it to the merged views of several controllers.
package advice

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
)

// The values of MemberStatus.suspension.
const (
	SuspensionUnverifiedDisk = "unverified_disk"
	SuspensionDiverged       = "diverged"
)

// census divides the members by what keeps them from voting.
type census struct {
	voterCount, majorityCount int
	// hasRecovered means that a recovery or a restore has started the cluster epoch.
	hasRecovered bool
	// startingCount is the number of unverified voters that have just started, and may still find their witnesses.
	startingCount int
	// down are the unreachable members, and survivors the others. Neither has a deleted controller.
	down, survivors []*apiv1.MemberStatus
	// Each reachable voter that still holds its vote is in one of these.
	working, unverified, stalled, diverged []*apiv1.MemberStatus
}

func takeCensus(members []*apiv1.MemberStatus) census {
	var c census
	for _, member := range members {
		if member.Voter || member.HasLostVote {
			c.voterCount++
		}
		switch {
		case !member.Reachable && (member.Voter || !member.RemovalPending):
			c.down = append(c.down, member)
		case member.Reachable && !member.RemovalPending:
			c.survivors = append(c.survivors, member)
		}
		switch {
		case !member.Reachable || !member.Voter:
		case member.Suspension == SuspensionDiverged:
			c.diverged = append(c.diverged, member)
		case member.DiskStalled:
			c.stalled = append(c.stalled, member)
		case member.Suspension == SuspensionUnverifiedDisk:
			c.unverified = append(c.unverified, member)
		case member.IsVerifyingDisk:
			c.unverified = append(c.unverified, member)
			c.startingCount++
		default:
			c.working = append(c.working, member)
		}
	}
	c.majorityCount = c.voterCount/2 + 1
	return c
}

// RestoreQuorum returns the next step for a cluster whose status has no quorum.
// unheard names the members that run, although status.Controller does not hear them.
func RestoreQuorum(status *apiv1.ClusterStatus, unheard []string) string {
	c := takeCensus(status.Members)
	c.hasRecovered = status.ClusterEpoch > 0
	missingCount := c.majorityCount - len(c.working)
	networkStep := adviseLinkRepair(c.working)
	if missingCount > 0 {
		// The verification of a disk and a recovery need the standbys too.
		networkStep = adviseLinkRepair(c.survivors)
	}
	if len(unheard) > 0 {
		networkStep = formatLinkRepair(status.Controller, unheard) + networkStep
	}
	isCatchingUp := slices.ContainsFunc(c.survivors, func(member *apiv1.MemberStatus) bool {
		return member.Name == status.Controller && !member.Standby && !slices.Contains(c.working, member)
	})
	switch oldIndex := slices.IndexFunc(status.Members, c.needsLaterMembers); {
	case len(status.Members) == 0:
		return fmt.Sprintf("Controller %s has an empty data directory, and needs a controller with quorum to copy from. If this lasts, "+
			"start the others, or restore the network to them. If their data is lost too, restore a backup.", status.Controller)
	case len(c.diverged) > 0:
		return "Compare the diverged sides, and recover from one of them: see \"Resolve diverged histories\" in docs/operations.md."
	case oldIndex >= 0:
		return networkStep + adviseOldMembership(status.Members[oldIndex])
	case missingCount <= 0 && networkStep != "":
		return strings.TrimSpace(networkStep)
	case missingCount <= 0 && status.LacksSecondDisk:
		return c.adviseSecondDisk()
	case missingCount <= 0 && status.HasClockConflict:
		return "Correct the controllers' wall clocks, or start another controller: cluster time cannot start while no two clocks agree."
	case missingCount <= 0 && isCatchingUp:
		return fmt.Sprintf("A majority is up without controller %s, which is catching up. If this lasts, check its disk and its warnings.", status.Controller)
	case missingCount <= 0:
		return "A majority is up, and an election takes a few seconds. If this lasts, check the network between the controllers, in both directions."
	case missingCount <= c.startingCount && len(c.down) == 0:
		return networkStep + "Controllers that have just started are verifying their disks, which takes a few seconds."
	case missingCount <= len(c.unverified):
		return networkStep + c.adviseTrust(missingCount)
	case missingCount <= len(c.unverified)+len(c.stalled):
		return networkStep + c.adviseDiskRepair()
	}
	return networkStep + c.adviseMinority()
}

// adviseLinkRepair returns a sentence and a space if one of members reports that it does not hear another, and otherwise "".
func adviseLinkRepair(members []*apiv1.MemberStatus) string {
	for _, receiver := range members {
		senders := slices.DeleteFunc(listNames(members), func(name string) bool { return !slices.Contains(receiver.SilentMembers, name) })
		if len(senders) > 0 {
			return formatLinkRepair(receiver.Name, senders)
		}
	}
	return ""
}

func formatLinkRepair(receiver string, senders []string) string {
	return fmt.Sprintf("Restore the network between %s and %s. ", receiver, strings.Join(senders, ", "))
}

// needsLaterMembers reports whether member has an old membership, and only controllers that are not running can correct it or let it vote.
func (c census) needsLaterMembers(member *apiv1.MemberStatus) bool {
	knowsMembers := func(survivor *apiv1.MemberStatus) bool { return !survivor.HasOldMembership && survivor.Index > 0 }
	awaitsWitness := member.Voter && len(c.down) > 0
	return member.HasOldMembership && (awaitsWitness || !slices.ContainsFunc(c.survivors, knowsMembers))
}

func adviseOldMembership(member *apiv1.MemberStatus) string {
	lastResort := "see docs/runbook-lost-region.md"
	if member.Voter {
		lastResort = fmt.Sprintf("give up the later writes with %s on %s", FormatTrustDisk(member.DataDirectory), member.Name)
	}
	return fmt.Sprintf("The data directory of %s is a copy from before the controllers changed. Start the other controllers, "+
		"or restore the network to them, and it catches up. Only if they are lost for good, %s.", member.Name, lastResort)
}

// listControllersToStart returns the unreachable controllers that quorum needs, or nil if their return cannot restore it.
// A voter that restarts needs every other voter as a current witness, or else a report from every controller, standbys included.
func (c census) listControllersToStart() []*apiv1.MemberStatus {
	voters := slices.DeleteFunc(slices.Clone(c.down), func(member *apiv1.MemberStatus) bool { return !member.Voter })
	switch {
	case len(voters) == 0 || len(c.working)+len(c.unverified)+len(c.stalled)+len(voters) < c.majorityCount:
		return nil
	case len(c.working)+len(c.stalled) < c.voterCount-1:
		return c.down
	}
	return slices.DeleteFunc(slices.Clone(c.down), (*apiv1.MemberStatus).GetStandby)
}

// isOutsideRaft reports whether the reporting controller's log lacks member. Without quorum that log may be old,
// so member may have joined since, and may hold acknowledged writes.
func isOutsideRaft(member *apiv1.MemberStatus) bool { return !member.Voter && !member.Standby }

// FencedRemark follows the advice to start controllers after a recovery. Only their start shows whether their data is of an earlier cluster epoch.
const FencedRemark = " (keep their data: only one that then stops as fenced needs an empty data directory)"

// formatStarts names members for the advice to start them.
func (c census) formatStarts(members []*apiv1.MemberStatus) string {
	if c.hasRecovered && slices.ContainsFunc(members, isOutsideRaft) {
		return joinNames(members) + FencedRemark
	}
	return joinNames(members)
}

func (c census) adviseTrust(missingCount int) string {
	alternative := "Restore the network between all controllers"
	if len(c.down) > 0 {
		alternative = "Start " + c.formatStarts(c.down) + ". If they run, restore the network to them"
	}
	var commands []string
	for _, member := range c.unverified {
		commands = append(commands, fmt.Sprintf("%s on %s", FormatTrustDisk(member.DataDirectory), member.Name))
	}
	selection := ""
	if missingCount < len(commands) {
		selection = fmt.Sprintf("%d of these: ", missingCount)
	}
	return fmt.Sprintf("No election can start, because restarted controllers cannot verify their disks. %s. "+
		"Or, for data directories that were not restored from a copy, run %s%s.", alternative, selection, strings.Join(commands, "; "))
}

func (c census) adviseSecondDisk() string {
	step := "Repair what the warnings name"
	if standbys := slices.DeleteFunc(slices.Clone(c.down), isOutsideRaft); len(standbys) > 0 {
		step = fmt.Sprintf("Start one of %s, restore the network to it, or repair what the warnings name", joinNames(standbys))
	}
	return "The only voter needs a second disk for each write. " + step + ": that loses nothing." + c.adviseRecovery()
}

func (c census) adviseDiskRepair() string {
	step := "Free space on the disk of " + joinNames(c.stalled) + ", or repair it"
	if voters := c.listControllersToStart(); len(voters) > 0 {
		step += ", or start " + c.formatStarts(voters)
	}
	return step + "." + c.adviseRecovery()
}

func (c census) adviseMinority() string {
	voters := c.listControllersToStart()
	switch {
	case len(c.down) == 0:
		return "Too many controllers have lost their disks for an election." + c.formatRecovery(" Run")
	case len(voters) == 0:
		return fmt.Sprintf("Too many voters have lost their disks for an election, so a recovery may be needed. First start %s, whose logs may hold later writes.",
			c.formatStarts(c.down)) + c.adviseRecovery()
	}
	step := fmt.Sprintf("Start %s, or restore the network to them: that loses nothing.", c.formatStarts(voters))
	if len(voters) > 1 {
		step += " If only some return, status names the disks to trust."
	}
	return step + c.adviseRecovery()
}

func (c census) adviseRecovery() string {
	if len(c.down) == 0 {
		return c.formatRecovery(" If that is impossible, run")
	}
	return c.formatRecovery(" If that is impossible, make sure that " + joinNames(c.down) + " stay off, and run")
}

// formatRecovery returns a sentence that starts with opening, or "" if no survivor can run a recovery.
func (c census) formatRecovery(opening string) string {
	candidates := slices.DeleteFunc(slices.Clone(c.survivors), func(member *apiv1.MemberStatus) bool {
		return member.DiskStalled || member.Index == 0
	})
	if len(candidates) == 0 {
		return ""
	}
	// A disk that has lost its vote is an old copy, so another host is preferred.
	if intact := slices.DeleteFunc(slices.Clone(candidates), (*apiv1.MemberStatus).GetHasLostVote); len(intact) > 0 {
		candidates = intact
	}
	host := slices.MaxFunc(candidates, func(a, b *apiv1.MemberStatus) int { return cmp.Compare(a.Index, b.Index) })
	command := FormatCommand("cluster recover --data-dir %s --survivors %s --dry-run",
		cmp.Or(host.DataDirectory, "DIR"), strings.Join(listNames(c.survivors), ","))
	return fmt.Sprintf("%s %s on %s, and then again with --confirm in place of --dry-run. "+
		"That loses any write that no survivor holds: see docs/runbook-lost-region.md.", opening, command, host.Name)
}

// FormatTrustDisk returns the command that vouches for dataDirectory, which is "" if unknown.
func FormatTrustDisk(dataDirectory string) string {
	return FormatCommand("cluster trust-disk --data-dir %s", cmp.Or(dataDirectory, "DIR"))
}

func listNames(members []*apiv1.MemberStatus) []string {
	names := make([]string, len(members))
	for i, member := range members {
		names[i] = member.Name
	}
	return names
}

func joinNames(members []*apiv1.MemberStatus) string { return strings.Join(listNames(members), ", ") }
