package consensus

import (
	"context"
	"slices"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/auth/token"
	"github.com/wirrin-logistics/holdfast/internal/controller/consensus/core"
	"github.com/wirrin-logistics/holdfast/internal/ids"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

const routerQueryTimeout = time.Second

// ObserveRouter takes the report in a router's Hello, which may be nil.
func (n *Node) ObserveRouter(router ids.Router, report *wirev1.WitnessReport) {
	if report != nil {
		verified := n.verifyReport(router, report)
		n.enqueue(func() { n.core.ObserveRouter(verified) })
	}
}

// SetListeningTime is as in core.Core, and follows the earlier calls of ObserveRouter.
func (n *Node) SetListeningTime(duration time.Duration) {
	n.enqueue(func() { n.core.SetListeningTime(duration) })
}

// verifyReport drops each part of report whose signature is wrong.
func (n *Node) verifyReport(router ids.Router, report *wirev1.WitnessReport) core.RouterReport {
	report = report.CloneVT()
	credentials := n.options.Credentials
	for _, counter := range []**wirev1.DiskCounter{&report.GreatestCounter, &report.VotingCounter} {
		if *counter != nil && !token.VerifyDiskCounter(credentials.PublicKey(), credentials.ClusterID, *counter) {
			*counter = nil
		}
	}
	report.ClusterEpoch = n.selectVerifiedEpoch(report)
	return core.RouterReport{Router: router, WitnessReport: report}
}

// ObserveEpochs takes only the signed epochs of report, whose sender therefore need not be trusted. report may be nil.
func (n *Node) ObserveEpochs(report *wirev1.WitnessReport) {
	if epoch := n.selectVerifiedEpoch(report); epoch.GetNumber() > n.ClusterEpoch().GetNumber() {
		n.enqueue(func() { n.core.ObserveEpoch(epoch) })
	}
}

// selectVerifiedEpoch returns the latest epoch of report that is this node's or that a known member has signed, or nil.
func (n *Node) selectVerifiedEpoch(report *wirev1.WitnessReport) *wirev1.ClusterEpoch {
	for _, epoch := range slices.Backward(append(slices.Clip(report.GetEarlierEpochs()), report.GetClusterEpoch())) {
		if epoch.GetNumber() > 0 && (epoch.EqualVT(n.ClusterEpoch()) || n.verifyEpoch(epoch)) {
			return epoch
		}
	}
	return nil
}

func (n *Node) verifyEpoch(epoch *wirev1.ClusterEpoch) bool {
	members := slices.Concat(token.BuildMembership(0, n.served.Load().controllers).Members, n.membership.Load().attested)
	return slices.ContainsFunc(members, func(member *wirev1.MemberKeys) bool {
		return member.Id == epoch.SignerId && token.VerifyClusterEpoch(member.NodeKey, n.options.Credentials.ClusterID, epoch)
	})
}

// DiskCounter returns the signed counter for routers. The caller must not modify it.
func (n *Node) DiskCounter() *wirev1.DiskCounter {
	current, signed := n.view.Load().counter, n.signedCounter.Load()
	if signed == nil || signed.Counter != current.Counter {
		signed = current.CloneVT()
		token.SignDiskCounter(n.options.Credentials.Key, n.options.Credentials.ClusterID, signed)
		n.signedCounter.Store(signed)
	}
	return signed
}

// ClusterEpoch returns the signed epoch, which is nil before the first recovery. The caller must not modify it.
func (n *Node) ClusterEpoch() *wirev1.ClusterEpoch { return n.view.Load().epoch }

func (n *Node) queryRouters() {
	var reports []core.RouterReport
	if n.options.QueryRouters != nil {
		ctx, cancel := context.WithTimeout(n.ctx, routerQueryTimeout)
		defer cancel()
		for router, report := range n.options.QueryRouters(ctx) {
			reports = append(reports, n.verifyReport(router, report))
		}
	}
	n.enqueue(func() { n.core.HandleRouterReports(reports) })
}
