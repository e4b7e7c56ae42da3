package driver

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/clock"
	"github.com/wirrin-logistics/holdfast/internal/router/ownership"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

const (
	// revalidateInterval leaves room for retries inside the 5-minute bound on a
	// revocation that only the egress can learn of.
	revalidateInterval  = 2 * time.Minute
	revalidateRetry     = 10 * time.Second
	revalidateBatchSize = 2048
)

// revalidateIfDue has the controller with the greatest index check the
// decisions that this egress relies on. The caller holds egressMutex.
func (d *Driver) revalidateIfDue(now clock.Instant) {
	if d.revalidateAt == 0 {
		d.revalidateAt = now.Add(rand.N(revalidateInterval))
	}
	if now < d.revalidateAt {
		return
	}
	controllers := d.options.Pool.ListControllers(now, nil)
	if len(controllers) == 0 {
		return
	}
	freshest := slices.MaxFunc(controllers, func(a, b ownership.ControllerState) int { return cmp.Compare(a.Index, b.Index) })
	d.revalidateAt = now.Add(revalidateInterval)
	for batch := range slices.Chunk(d.egress.ListAccesses(), revalidateBatchSize) {
		request := &wirev1.RouterMessage{Body: &wirev1.RouterMessage_Revalidate{Revalidate: &wirev1.RevalidateRequest{Accesses: batch}}}
		d.options.Pool.Send(freshest.ID, request, func(reply *wirev1.ControllerMessage) {
			d.useEgress(func() { d.applyRevalidation(batch, reply.GetRevalidate()) })
		})
	}
}

func (d *Driver) applyRevalidation(batch []*wirev1.Access, reply *wirev1.RevalidateReply) {
	if reply == nil {
		d.revalidateAt = min(d.revalidateAt, clock.ReadProcessClock().Add(revalidateRetry))
		return
	}
	var denied []*wirev1.Access
	for _, index := range reply.Denied {
		if int(index) < len(batch) {
			denied = append(denied, batch[index])
		}
	}
	if len(denied) > 0 {
		d.egress.RevokeAccesses(denied, reply.Index)
	}
}
