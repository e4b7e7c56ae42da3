package apiclient

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptrace"
	"slices"
	"sync/atomic"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/api/advice"
	"github.com/wirrin-logistics/holdfast/internal/api/apicodec"
	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
	"github.com/wirrin-logistics/holdfast/proto/holdfast/v1/apiv1connect"
)

const (
	// removalTimeout covers a leader's handover, an election and a membership change.
	removalTimeout      = 15 * time.Second
	removalPollInterval = 100 * time.Millisecond
)

// GetStatus returns the view of the best-informed reachable controller. Each
// member that answered is described by its own report.
func (c *Client) GetStatus(ctx context.Context) (*apiv1.ClusterStatus, error) {
	return gatherStatus(ctx, c.pool)
}

func gatherStatus(ctx context.Context, controllers *pool) (*apiv1.ClusterStatus, error) {
	views, err := gatherResponses(ctx, controllers, readPolicy, func(ctx context.Context, e *endpoint) (*apiv1.ClusterStatus, error) {
		return e.cluster.GetStatus(ctx, &apiv1.GetStatusRequest{})
	})
	if err != nil {
		return nil, err
	}
	best := slices.MaxFunc(views, func(a, b *apiv1.ClusterStatus) int {
		return cmp.Or(cmp.Compare(a.ClusterEpoch, b.ClusterEpoch), cmp.Compare(rankView(a), rankView(b)),
			cmp.Compare(a.Index, b.Index), cmp.Compare(a.Lease.GetLoginsStopInMs(), b.Lease.GetLoginsStopInMs()),
			cmp.Compare(a.Lease.GetDialsStopInMs(), b.Lease.GetDialsStopInMs()))
	})
	// A member that has only lost its link to the leader needs no replacement.
	for _, view := range views {
		if view.Quorum && view.ClusterEpoch == best.ClusterEpoch && len(view.Members) == len(best.Members) && countMatches(view.Members, (*apiv1.MemberStatus).GetReachable) == len(view.Members) {
			best.NextStep = view.NextStep
		}
	}
	var unheard []string
	for _, view := range views {
		own, member := findMember(view, view.Controller), findMember(best, view.Controller)
		if own != nil && member != nil && own.Id == member.Id {
			if !member.Reachable && view.ClusterEpoch == best.ClusterEpoch {
				unheard = append(unheard, member.Name)
				best.Warnings = append(best.Warnings, fmt.Sprintf("controller %s runs, but controller %s does not hear it: check the network between them", member.Name, best.Controller))
			}
			member.Reachable, member.Ready, member.Index, member.Lease = true, own.Ready, own.Index, own.Lease
			member.RouterCount, member.CircuitCount = own.RouterCount, own.CircuitCount
			member.Suspension, member.DiskStalled, member.IsVerifyingDisk = own.Suspension, own.DiskStalled, own.IsVerifyingDisk
			member.DataDirectory, member.HasOldMembership = own.DataDirectory, own.HasOldMembership
			member.Version = own.Version
		}
		// A controller that hears no router may be the one that is cut off.
		if view.Outage == "" && own.GetReady() {
			best.Outage, best.IsOutageUnconfirmed = "", false
		}
		best.HasClockConflict = best.HasClockConflict || view.HasClockConflict
		best.LacksSecondDisk = best.LacksSecondDisk || view.LacksSecondDisk && view.ClusterEpoch == best.ClusterEpoch
		best.PendingBlocks = mergeNames(best.PendingBlocks, view.PendingBlocks)
		if best.UpgradeWarning == "" && view.UpgradeWarning != "" {
			best.UpgradeWarning, best.Warnings = view.UpgradeWarning, append(best.Warnings, view.UpgradeWarning)
		}
		for _, warning := range view.ProviderWarnings {
			if !slices.Contains(best.ProviderWarnings, warning) {
				best.ProviderWarnings = append(best.ProviderWarnings, warning)
				best.Warnings = append(best.Warnings, warning)
			}
		}
	}
	mergeRouterLeases(best, views)
	if !best.Quorum {
		best.NextStep = advice.RestoreQuorum(best, unheard)
	} else if len(unheard) > 0 {
		best.NextStep = selectNextStep(best, views)
	}
	return best, nil
}

func listUnreachable(view *apiv1.ClusterStatus) (names []string) {
	for _, member := range view.Members {
		if !member.Reachable {
			names = append(names, member.Name)
		}
	}
	return names
}

// selectNextStep returns the advice of another view that takes no member for lost which has answered, or "".
func selectNextStep(merged *apiv1.ClusterStatus, views []*apiv1.ClusterStatus) string {
	for _, view := range views {
		if view != merged && view.Quorum && slices.Equal(listUnreachable(view), listUnreachable(merged)) {
			return view.NextStep
		}
	}
	return ""
}

func rankView(view *apiv1.ClusterStatus) int {
	switch {
	case !view.Quorum:
		return 0
	case view.Leader != view.Controller:
		return 1
	default:
		return 2
	}
}

func findMember(view *apiv1.ClusterStatus, name string) *apiv1.MemberStatus {
	if index := slices.IndexFunc(view.Members, func(member *apiv1.MemberStatus) bool { return member.Name == name }); index >= 0 {
		return view.Members[index]
	}
	return nil
}

// TransferLeader returns once the controller named target leads.
func (c *Client) TransferLeader(ctx context.Context, target string) (*apiv1.TransferLeaderResponse, error) {
	return callWithFailover(c.withMinIndex(ctx), c.pool, retryPolicy{needsQuorum: true}, func(ctx context.Context, e *endpoint) (*apiv1.TransferLeaderResponse, error) {
		return e.cluster.TransferLeader(ctx, &apiv1.TransferLeaderRequest{Target: target})
	})
}

// WaitForRemoval returns once Raft has removed the controller that was deleted at index.
func (c *Client) WaitForRemoval(ctx context.Context, name string, index uint64) error {
	controllers := c.pool
	for deadline := time.Now().Add(removalTimeout); ; time.Sleep(removalPollInterval) {
		status, err := gatherStatus(ctx, controllers)
		if err == nil && status.Index >= index && !findMember(status, name).GetRemovalPending() {
			return nil
		}
		// Raft sends a removed member nothing, so that member may never learn of its removal.
		if err == nil && status.Controller == name && controllers == c.pool {
			controllers = c.buildMemberPool(status)
		}
		if time.Now().After(deadline) || ctx.Err() != nil {
			return apierror.New(apierror.OutcomeUnknown, "controller %q was deleted at index=%d, but may still vote and receive the log; "+
				"it leaves once a majority of the other voters is reachable, which `cluster status` shows", name, index)
		}
	}
}

// buildMemberPool returns a pool with the addresses of the members in status.
func (c *Client) buildMemberPool(status *apiv1.ClusterStatus) *pool {
	var endpoints []*endpoint
	for _, member := range status.Members {
		endpoints = append(endpoints, c.addEndpoint(member.Address))
	}
	return newPool(endpoints)
}

// StepTime moves cluster time forward to the controllers' wall clocks, which this machine's must confirm.
func (c *Client) StepTime(ctx context.Context, dryRun bool) (*apiv1.StepTimeResponse, error) {
	return callWithFailover(c.withMinIndex(ctx), c.pool, retryPolicy{hasEffect: !dryRun, needsQuorum: true}, func(ctx context.Context, e *endpoint) (*apiv1.StepTimeResponse, error) {
		return e.cluster.StepTime(ctx, &apiv1.StepTimeRequest{WallMs: time.Now().UnixMilli(), DryRun: dryRun})
	})
}

// RotateSigningKey rotates the key of the controller that request names.
func (c *Client) RotateSigningKey(ctx context.Context, request *apiv1.RotateSigningKeyRequest) (*apiv1.RotateSigningKeyResponse, error) {
	listed, err := c.List(ctx, &apiv1.ListRequest{Kinds: []apiv1.Kind{apiv1.Kind_KIND_CONTROLLER}, Name: request.Controller, Linearizable: true})
	if err != nil {
		return nil, err
	}
	if request.Controller == "" || len(listed.Objects) != 1 {
		return nil, apierror.New(apierror.InvalidArgument, "controller=%q does not name one controller", request.Controller)
	}
	target := newSinglePool(c.addEndpoint(listed.Objects[0].GetController().GetAddress()))
	response, err := callWithFailover(c.withMinIndex(ctx), target, writePolicy, func(ctx context.Context, e *endpoint) (*apiv1.RotateSigningKeyResponse, error) {
		return e.cluster.RotateSigningKey(ctx, request)
	})
	c.ObserveIndex(response.GetIndex())
	return response, err
}

// Backup writes the state of the most up-to-date controller that serves it to output,
// after the pending blocks of all the others.
func (c *Client) Backup(ctx context.Context, output io.Writer) error {
	candidates, err := c.gatherFromMembers(ctx, func(ctx context.Context, e *endpoint) (*memberAnswer, error) {
		status, err := e.cluster.GetStatus(ctx, &apiv1.GetStatusRequest{})
		return &memberAnswer{endpoint: e, status: status}, err
	})
	if err != nil {
		return err
	}
	slices.SortStableFunc(candidates, func(a, b *memberAnswer) int { return cmp.Compare(b.status.Index, a.status.Index) })
	receiveBlocks := func(others ...*memberAnswer) error {
		for _, other := range others {
			if len(other.status.PendingBlocks) == 0 {
				continue
			}
			if err := receiveBackup(ctx, other.endpoint, &apiv1.BackupRequest{BlocksOnly: true}, output); err != nil {
				return fmt.Errorf("read the pending blocks of controller %s (to omit them, select another with --controller): %w", other.status.Controller, err)
			}
		}
		return nil
	}
	if err := receiveBlocks(candidates[1:]...); err != nil {
		return err
	}
	var failures []error
	for _, source := range candidates {
		counted := &countingWriter{Writer: output}
		err := receiveBackup(ctx, source.endpoint, &apiv1.BackupRequest{MinIndex: c.Index()}, counted)
		if err == nil || counted.writeCount > 0 {
			return err
		}
		if failures = append(failures, err); receiveBlocks(source) != nil {
			break
		}
	}
	return selectFailure(failures)
}

type countingWriter struct {
	io.Writer
	writeCount int
}

func (w *countingWriter) Write(data []byte) (int, error) {
	w.writeCount++
	return w.Writer.Write(data)
}

func receiveBackup(ctx context.Context, e *endpoint, request *apiv1.BackupRequest, output io.Writer) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	stream, err := e.cluster.Backup(ctx, request)
	if err != nil {
		return describeCallError(err)
	}
	for stream.Receive() {
		if _, err := output.Write(stream.Msg().Data); err != nil {
			return err
		}
	}
	return describeCallError(errors.Join(stream.Err(), stream.Close()))
}

// newLocalClient reaches the running controller that owns dataDirectory.
func newLocalClient(dataDirectory string) apiv1connect.LocalServiceClient {
	transport := &http.Transport{DisableKeepAlives: true, DialContext: func(ctx context.Context, _, _ string) (net.Conn, error) {
		return apicodec.DialLocalSocket(ctx, dataDirectory)
	}}
	return apiv1connect.NewLocalServiceClient(&http.Client{Transport: transport}, "http://localhost")
}

// Recover asks the running controller that owns dataDirectory for a forced recovery.
func Recover(ctx context.Context, dataDirectory string, request *apiv1.RecoverRequest) (*apiv1.RecoverResponse, error) {
	var isConnected atomic.Bool
	ctx = httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{GotConn: func(httptrace.GotConnInfo) { isConnected.Store(true) }})
	response, err := newLocalClient(dataDirectory).Recover(ctx, request)
	if err != nil && !request.DryRun && isConnected.Load() && decodeAnswer(err) == nil {
		return nil, apierror.New(apierror.OutcomeUnknown, "the recovery was interrupted and may still complete, which `cluster status` shows as a new cluster epoch: %v", err)
	}
	return response, describeCallError(err)
}

// TrustDisk lets the running controller that owns dataDirectory vote without a witness.
func TrustDisk(ctx context.Context, dataDirectory string) (*apiv1.TrustDiskResponse, error) {
	response, err := newLocalClient(dataDirectory).TrustDisk(ctx, &apiv1.TrustDiskRequest{})
	return response, describeCallError(err)
}

func describeCallError(err error) error {
	if err == nil {
		return nil
	}
	if answer := decodeAnswer(err); answer != nil {
		return answer
	}
	return describeUnreachable([]error{err})
}
