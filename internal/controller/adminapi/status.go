package adminapi

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/api/advice"
	"github.com/wirrin-logistics/holdfast/internal/controller/consensus"
	"github.com/wirrin-logistics/holdfast/internal/controller/diagnosis"
	"github.com/wirrin-logistics/holdfast/internal/controller/lease"
	"github.com/wirrin-logistics/holdfast/internal/controller/store"
	"github.com/wirrin-logistics/holdfast/internal/ids"
	"github.com/wirrin-logistics/holdfast/internal/version"
	peerv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/peer/v1"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
)

const (
	voterRole   consensus.Role = "voter"
	standbyRole consensus.Role = "standby"
	// maxTimeOffset is the offset of cluster time from which status warns.
	maxTimeOffset = 30 * time.Second
)

var suspensionNames = map[peerv1.Suspension]string{
	peerv1.Suspension_SUSPENSION_UNVERIFIED_DISK: advice.SuspensionUnverifiedDisk,
	peerv1.Suspension_SUSPENSION_DIVERGED:        advice.SuspensionDiverged,
}

// GetStatus implements ClusterService.
func (s *Server) GetStatus(ctx context.Context, _ *apiv1.GetStatusRequest) (*apiv1.ClusterStatus, error) {
	caller, err := s.authorizeOperator(ctx, lease.ClusterStatus)
	if err != nil {
		return nil, err
	}
	status, view := s.BuildStatus(), s.ReadView()
	status.Outage, _ = view.DescribeOutage()
	status.IsOutageUnconfirmed = view.IsOutageUnconfirmed()
	status.Ingresses = &apiv1.RouterNames{Names: view.ListHeardIngresses()}
	status.Warnings = slices.Concat(status.Warnings, view.ListWarnings(), s.ties.ListRecentWarnings(ctx, view.Snapshot))
	if status.UpgradeWarning = view.DescribeUpgradeOrder(listPreviousControllers(s.Node.Status())); status.UpgradeWarning != "" {
		status.Warnings = append(status.Warnings, status.UpgradeWarning)
	}
	if caller.actor != nil {
		status.Caller, status.CallerRole = caller.Name, view.Snapshot.ResolvePermission(caller.actor).String()
	}
	return status, nil
}

// listPreviousControllers names the reachable members that run the previous release.
func listPreviousControllers(raft consensus.Status) (names []string) {
	for _, member := range raft.Members {
		if member.Reachable && member.MaxRevision < store.Revision3 {
			names = append(names, member.Name)
		}
	}
	return names
}

// adviseRepair returns ClusterStatus.next_step.
func adviseRepair(status *apiv1.ClusterStatus) string {
	const addCommand = "`holdfast cluster add --member NAME,REGION,HOST:PORT --root-key FILE --out DIR`"
	var lost []string
	for _, member := range status.Members {
		if !member.Reachable && !member.RemovalPending {
			lost = append(lost, member.Name)
		}
	}
	switch {
	case !status.Quorum:
		return advice.RestoreQuorum(status, nil)
	case len(lost) > 0:
		restart := "Start them again"
		if status.ClusterEpoch > 0 {
			restart += advice.FencedRemark
		}
		removeCommand := advice.FormatCommand("cluster remove %s", lost[0])
		if status.VoterPlacement == apiv1.Placement_PLACEMENT_PER_REGION {
			// A removal is refused if it would leave two regions.
			return fmt.Sprintf("Unreachable: %s. %s, or replace the lost controllers: run %s for each new one, with a new name, and then %s with each old name.",
				strings.Join(lost, ", "), restart, addCommand, removeCommand)
		}
		return fmt.Sprintf("Unreachable: %s. %s, or replace the lost controllers: for each, run %s with its name, and %s.",
			strings.Join(lost, ", "), restart, removeCommand, addCommand)
	case status.ClusterEpoch > 0 && status.FailureTolerance == 0 && int(status.NextControllerId) > len(status.Members)+1:
		return "To survive another failure, replace the lost controllers with " + addCommand + "."
	}
	return ""
}

// BuildStatus returns this controller's view of the cluster.
func (s *Server) BuildStatus() *apiv1.ClusterStatus {
	current, raft, credentials := s.readState(), s.Node.Status(), s.ReadCredentials()
	status := &apiv1.ClusterStatus{
		ClusterId: credentials.ClusterID, ClusterEpoch: raft.Epoch, Controller: credentials.Name,
		Index: current.snapshot.Index(), Term: raft.Term, Quorum: current.status.FollowsLeader() && raft.FailureTolerance >= 0,
		Lease: describeLease(current), PendingBlocks: s.Blocks.ListPending(),
		NextControllerId: current.snapshot.LastID(apiv1.Kind_KIND_CONTROLLER) + 1, ClusterTimeOffsetMs: raft.TimeOffset.Milliseconds(),
		HasClockConflict: raft.HasWallConflict, LacksSecondDisk: raft.LacksSecondDisk, VoterPlacement: current.snapshot.VoterPlacement(),
	}
	if status.Quorum {
		status.FailureTolerance = uint32(raft.FailureTolerance)
	}
	if now := current.status.ClusterTime; !now.IsZero() {
		status.ClusterTimeMs = now.UnixMilli()
	}
	for _, member := range raft.Members {
		described := DescribeMember(member)
		described.Leader = status.Quorum && member.ID == raft.Leader
		if described.Leader {
			status.Leader = member.Name
		}
		if member.ID == ids.Controller(credentials.ID) {
			stats := s.Gateway.Stats()
			described.Reachable, described.Ready, described.Index, described.Lease = true, current.status.Ready, status.Index, status.Lease
			described.RouterCount, described.CircuitCount = uint32(stats.ConnectedRouters), uint64(stats.Circuits)
			described.Version, described.HasOldMembership = version.Number, raft.HasOldMembership
		}
		status.Members = append(status.Members, described)
	}
	status.PlacementAdvice = advice.DescribeVoters(status.Members, status.VoterPlacement)
	status.ProviderWarnings = append(s.ListProviderWarnings(), listNameWarnings(s.Store.Current())...)
	status.Warnings = slices.Concat(listWarnings(status), listConsensusWarnings(raft), s.Gateway.ListWarnings(), s.Mismatches.ListWarnings(), status.ProviderWarnings)
	// The warnings precede this, because such a majority may still renew the lease.
	if raft.LacksSecondDisk || lacksWritableMajority(includeLostVoters(status.Members)) {
		status.Quorum, status.FailureTolerance = false, 0
	}
	status.NextStep = adviseRepair(status)
	return status
}

// DescribeMember returns the part of a member's status that consensus knows of every member.
func DescribeMember(member consensus.MemberStatus) *apiv1.MemberStatus {
	return &apiv1.MemberStatus{
		Id: uint32(member.ID), Name: member.Name, Region: member.Region, Address: member.Address, Voter: member.Role == voterRole,
		Reachable: member.Reachable, Ready: member.Ready, Index: member.Index,
		Suspension: suspensionNames[member.Suspension], RemovalPending: member.RemovalPending, DiskStalled: member.DiskStalled,
		DataDirectory: member.DataDirectory, HasLostVote: member.HasLostVoter, Standby: member.Role == standbyRole,
		IsVerifyingDisk: member.IsVerifyingDisk, SilentMembers: member.SilentNames,
	}
}

// includeLostVoters returns members as a majority is counted: a controller that has lost its disk is an unreachable voter until Raft has replaced it.
func includeLostVoters(members []*apiv1.MemberStatus) []*apiv1.MemberStatus {
	members = slices.Clone(members)
	for index, member := range members {
		if member.HasLostVote {
			members[index] = &apiv1.MemberStatus{Id: member.Id, Name: member.Name, Region: member.Region, Voter: true}
		}
	}
	return members
}

// lacksWritableMajority reports whether stalled disks leave too few reachable voters to commit a write.
func lacksWritableMajority(members []*apiv1.MemberStatus) bool {
	return slices.ContainsFunc(members, (*apiv1.MemberStatus).GetDiskStalled) && !diagnosis.KeepsQuorum(members, nil)
}

func describeLease(current state) *apiv1.Lease {
	if !current.status.AgeKnown {
		return &apiv1.Lease{AgeMs: -1}
	}
	age, limits := current.status.Age, current.limits()
	described := &apiv1.Lease{AgeMs: age.Milliseconds()}
	if current.status.Ready {
		described.LoginsStopInMs = max(limits.LoginLimit()-age, 0).Milliseconds()
		described.DialsStopInMs = max(limits.ServeLimit()-age, 0).Milliseconds()
	}
	return described
}

func listWarnings(status *apiv1.ClusterStatus) []string {
	var warnings []string
	warn := func(format string, arguments ...any) { warnings = append(warnings, fmt.Sprintf(format, arguments...)) }
	switch remaining := time.Duration(status.Lease.LoginsStopInMs) * time.Millisecond; {
	case status.Quorum:
	case remaining > 0:
		warn("no quorum: writes are refused, and logins stop in %s", remaining.Truncate(time.Second))
	default:
		warn("no quorum: writes are refused, and logins have stopped")
	}
	for _, member := range status.Members {
		if member.DiskStalled {
			warn("the disk of controller %s is stalled or full", member.Name)
		}
		if len(member.SilentMembers) > 0 {
			warn("controller %s receives nothing from %s: check the network between them", member.Name, strings.Join(member.SilentMembers, ", "))
		}
	}
	if count := len(status.PendingBlocks); count > 0 {
		warn("emergency blocks in force and not yet committed: %d", count)
	}
	for _, share := range advice.ListCriticalRegions(advice.ListVoterRegions(status.Members)) {
		warnings = append(warnings, share.FormatWarning())
	}
	return warnings
}

func listConsensusWarnings(raft consensus.Status) []string {
	var warnings []string
	warn := func(format string, arguments ...any) { warnings = append(warnings, fmt.Sprintf(format, arguments...)) }
	if raft.Divergence != "" {
		warn("%s", raft.Divergence)
	}
	for _, member := range raft.Members {
		switch {
		case member.Suspension == peerv1.Suspension_SUSPENSION_UNVERIFIED_DISK:
			warn("controller %s has restarted and does not vote, because too few controllers can show that its disk is current: start the others, "+
				"or run %s on its host if the disk was not restored from a copy", member.Name, advice.FormatTrustDisk(member.DataDirectory))
		case member.Suspension == peerv1.Suspension_SUSPENSION_DIVERGED && raft.Divergence == "":
			warn("controller %s has stopped, because its committed history differs from another controller's: ask it for its status", member.Name)
		case member.HasRivalEpoch:
			warn("controller %s runs a rival cluster epoch, from another recovery or restore: both sides accept writes, so stop one and empty its data directories", member.Name)
		case member.RemovalPending:
			warn("controller %s is deleted, but stays in Raft and receives the log until a majority of the other voters is reachable", member.Name)
		}
	}
	if raft.LacksSecondDisk {
		warn("writes are refused, because each needs two disks, and this controller is the only voter and has no standby that can store them")
	}
	if raft.MembershipRecordError != nil {
		warn("this controller cannot record the members and the cluster epoch in its credentials file: %v", raft.MembershipRecordError)
	}
	if raft.AwaitsKeyRevocation {
		warn("this controller serves nothing until it has revoked the signing keys, because cluster time may have stood still: that needs quorum and a working disk")
	}
	if raft.HasWallConflict {
		warn("cluster time cannot start, because no router knows it and no two wall clocks agree: correct the clocks, or start another controller")
	}
	if offset := raft.TimeOffset.Round(time.Second); offset <= -maxTimeOffset {
		warn("cluster time is %s behind the controllers' wall clocks, so ID tokens are judged wrongly: run `holdfast cluster step-time`", -offset)
	} else if offset >= maxTimeOffset {
		warn("cluster time is %s ahead of the controllers' wall clocks, so ID tokens are judged wrongly: check the clocks", offset)
	}
	return warnings
}
