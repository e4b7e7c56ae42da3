package consensus

import (
	"context"
	"slices"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/token"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

const routerTimeTimeout = time.Second

// ObserveWitness takes the counter and epoch of a router's Hello. Either may
// be nil, and one with a wrong signature is ignored.
func (n *Node) ObserveWitness(counter *wirev1.DiskCounter, epoch *wirev1.ClusterEpoch) {
	credentials := n.options.Credentials
	if counter != nil && !token.VerifyDiskCounter(credentials.PublicKey(), credentials.ClusterID, counter) {
		counter = nil
	}
	if epoch.GetNumber() > 0 && !epoch.EqualVT(n.ClusterEpoch()) && !n.verifyEpoch(epoch) {
		epoch = nil
	}
	if counter != nil || epoch != nil {
		n.enqueue(func() { n.core.ObserveRouter(counter, epoch) })
	}
}

func (n *Node) verifyEpoch(epoch *wirev1.ClusterEpoch) bool {
	return slices.ContainsFunc(n.served.Load().controllers, func(controller *wirev1.ControllerInfo) bool {
		return controller.Id == epoch.SignerId && token.VerifyClusterEpoch(controller.NodeKey, n.options.Credentials.ClusterID, epoch)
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
	ctx, cancel := context.WithTimeout(n.ctx, routerTimeTimeout)
	defer cancel()
	upperBound, known := n.options.QueryRouterTime(ctx)
	answeredAt := n.options.Clock.Now()
	if !known {
		upperBound = time.Time{}
	}
	n.enqueue(func() { n.core.HandleRouterTime(upperBound, answeredAt) })
}
