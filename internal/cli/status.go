package cli

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/wirrin-logistics/holdfast/internal/api/advice"
	"github.com/wirrin-logistics/holdfast/internal/api/apiclient"
	"github.com/wirrin-logistics/holdfast/internal/cli/output"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
)

func (a *application) newStatusCommand() *cobra.Command {
	return &cobra.Command{
		Use: "status", Short: "Show members, failure tolerance and the time left until logins stop", Args: cobra.NoArgs,
		RunE: a.withClient(func(ctx context.Context, api *apiclient.Client, _ []string) error {
			lostIndexError := api.AwaitIndex()
			seenIndex := api.Index()
			verdicts := make(chan *apiv1.Verdict, 1)
			go func() {
				// This read ends with the lease, and the status then says so.
				network, _ := api.GetNetwork(ctx, &apiv1.GetNetworkRequest{})
				verdicts <- network.GetVerdict()
			}()
			status, err := api.GetStatus(ctx)
			if err != nil {
				return err
			}
			defer a.refreshControllers(ctx, api)
			if index := slices.Index(status.Warnings, advice.UnfinishedTieSearch); index >= 0 {
				// A dry run waits longer for the search than a status does.
				if warnings, err := fetchTieWarnings(ctx, api); err == nil {
					status.Warnings = slices.Replace(status.Warnings, index, index+1, warnings...)
				}
			}
			status.Network = judgeStranded(status, <-verdicts)
			// The status must work when every reachable controller is behind. Each member's row has its own index.
			if lostIndexError != nil {
				status.Warnings = append(status.Warnings, lostIndexError.Error())
				status.Index, status.IsIndexUnknown = 0, true
			} else if status.Index < seenIndex {
				status.Warnings = append(status.Warnings, fmt.Sprintf("controller %s is at index=%d, behind index=%d, which this identity file has seen", status.Controller, status.Index, seenIndex))
				status.Index = seenIndex
			}
			api.ObserveIndex(status.Index)
			return a.writeResult(output.Object{status}, func(text *output.Text) { writeStatus(text, status) })
		}),
	}
}

func writeStatus(text *output.Text, status *apiv1.ClusterStatus) {
	index := fmt.Sprint(status.Index)
	if status.IsIndexUnknown {
		index = "unknown"
	}
	text.WriteLine("Cluster:            %s (epoch %d, index %s, term %d)", status.ClusterId, status.ClusterEpoch, index, status.Term)
	text.WriteLine("Leader:             %s", cmp.Or(status.Leader, "none"))
	if status.Quorum {
		text.WriteLine("Writes:             accepted")
	} else {
		text.WriteLine("Writes:             REFUSED (no quorum)")
	}
	text.WriteLine("Failure tolerance:  %d", status.FailureTolerance)
	if hasRouter := slices.ContainsFunc(status.Members, func(member *apiv1.MemberStatus) bool { return member.RouterCount > 0 }); status.Outage != "" && !hasRouter {
		text.WriteLine("Logins:             FAILING (no router is connected)")
	} else {
		text.WriteLine("Logins:             %s", describeLease(status, (*apiv1.Lease).GetLoginsStopInMs))
	}
	if status.IsOutageUnconfirmed {
		text.WriteLine("New circuits:       UNKNOWN (%s)", status.Outage)
	} else if status.Outage != "" {
		text.WriteLine("New circuits:       FAILING (%s)", status.Outage)
	} else {
		text.WriteLine("New circuits:       %s", describeLease(status, (*apiv1.Lease).GetDialsStopInMs))
	}
	if verdict := status.Network; verdict != nil {
		text.WriteLine("Network:            %s", strings.TrimSpace(verdict.Headline+". "+verdict.Detail))
	}
	text.WriteLine("")
	text.WriteHeader("NAME REGION ADDRESS ROLE STATE INDEX LOGINS_STOP_IN ROUTERS CIRCUITS VERSION")
	for _, member := range status.Members {
		role := "non-voter"
		if member.Leader {
			role = "leader"
		} else if member.Voter {
			role = "voter"
		} else if member.Standby {
			role = "standby"
		}
		if member.Lease == nil {
			state := "UNREACHABLE"
			if member.Reachable {
				state = "reachable from " + status.Controller
			}
			text.WriteRow(member.Name, member.Region, member.Address, role, state, member.Index, "", "", "", "")
			continue
		}
		state := "NOT READY"
		if member.Suspension != "" {
			state = "NOT VOTING (" + member.Suspension + ")"
		} else if member.DiskStalled {
			state = "DISK FULL OR STALLED"
		} else if member.Ready {
			state = "ready"
		}
		text.WriteRow(member.Name, member.Region, member.Address, role, state, member.Index,
			roundToSeconds(member.Lease.LoginsStopInMs), member.RouterCount, member.CircuitCount, member.Version)
	}
	if len(status.PendingBlocks) > 0 {
		text.WriteLine("Uncommitted blocks: %s", strings.Join(status.PendingBlocks, ", "))
	}
	for _, warning := range status.Warnings {
		text.WriteLine("Warning: %s", warning)
	}
	writePlacementAdvice(text, status.PlacementAdvice)
	for _, nextStep := range []string{status.Network.GetNextStep(), status.NextStep} {
		if nextStep != "" {
			text.WriteLine("Next: %s", nextStep)
		}
	}
}

func writePlacementAdvice(text *output.Text, placementAdvice string) {
	if placementAdvice != "" {
		text.WriteLine("Voters: %s", placementAdvice)
	}
}

// describeLease returns the state of the operation whose countdown getRemainingMs selects.
func describeLease(status *apiv1.ClusterStatus, getRemainingMs func(*apiv1.Lease) int64) string {
	stranded := status.Stranded
	state := describeCountdown(getRemainingMs(status.Lease), (status.Quorum || status.Leader != "") && !stranded.GetIsEveryRouter())
	if stranded == nil || stranded.IsEveryRouter && (getRemainingMs(stranded.Lease) > 0) == (getRemainingMs(status.Lease) > 0) {
		return state
	}
	return fmt.Sprintf("%s at routers that reach only %s; elsewhere %s", describeCountdown(getRemainingMs(stranded.Lease), false), strings.Join(stranded.Controllers, ", "), state)
}

// judgeStranded returns the verdict on the network, unless the controller that gave it cannot know of routers whose logins have stopped.
func judgeStranded(status *apiv1.ClusterStatus, network *apiv1.Verdict) *apiv1.Verdict {
	stranded := status.Stranded
	if stranded == nil || stranded.Lease.GetLoginsStopInMs() > 0 || !stranded.IsEveryRouter && network.GetSeverity() != apiv1.Severity_SEVERITY_GOOD {
		return network
	}
	return &apiv1.Verdict{
		Severity: apiv1.Severity_SEVERITY_CRITICAL, Headline: "Devices cannot log in at routers that reach only " + strings.Join(stranded.Controllers, ", "),
		NextStep: "Restore the network between the controllers, or between those routers and the majority.",
	}
}

func describeCountdown(remainingMilliseconds int64, quorum bool) string {
	remaining := roundToSeconds(remainingMilliseconds).String()
	switch {
	case remainingMilliseconds <= 0:
		return "STOPPED (lease expired)"
	case quorum:
		return "working (would stop in " + remaining + " if quorum were lost now)"
	}
	return "working, STOP IN " + remaining
}

func roundToSeconds(milliseconds int64) time.Duration {
	return (time.Duration(milliseconds) * time.Millisecond).Truncate(time.Second)
}
