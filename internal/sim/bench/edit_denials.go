package bench

import (
	"context"
	"errors"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"github.com/wirrin-logistics/holdfast/internal/controller/store"
	"github.com/wirrin-logistics/holdfast/internal/sim/workload"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
)

type denialsResult struct {
	Devices   int                `json:"devices"`
	Deletions workload.Latencies `json:"deletions"`
	// Echoes are those of one stream that keeps its access.
	Echoes          workload.Latencies    `json:"echoes"`
	HeapGrowthBytes int64                 `json:"ingress_heap_growth_bytes"`
	RSSGrowthBytes  int64                 `json:"ingress_rss_growth_bytes"`
	IngressCPUMs    workload.Milliseconds `json:"ingress_cpu_ms"`
}

type denialsBenchmark struct{ deviceCount, serviceCount int }

func newDenialsCommand() *cobra.Command {
	var d denialsBenchmark
	return newEditCommand("denials", "Measure what an ingress keeps after the deletion of services that all its devices may dial", []countFlag{
		{&d.deviceCount, "devices", 1000, 1, "devices at the ingress"},
		{&d.serviceCount, "services", 150, 1, "services that are deleted one by one during --duration"},
	}, d.measure)
}

// readMemory returns the live heap and the resident memory of a router.
func (r *routerServer) readMemory() (heapBytes, rssBytes int64, err error) {
	used, usageErr := readUsage([]*server{r.server})
	report, err := r.readReport(routerRequest{CollectsGarbage: true})
	return report.LiveHeapBytes, int64(used.rssBytes), errors.Join(usageErr, err)
}

func (d *denialsBenchmark) measure(ctx context.Context, n *editNetwork) (any, error) {
	firstDevice, err := n.createClients(ctx, d.deviceCount)
	if err != nil {
		return nil, err
	}
	err = n.createObjects(ctx, d.serviceCount, func(number int) *apiv1.Object {
		return store.NewObject(&apiv1.Service{Name: formatService(number), Attributes: []string{commonAttribute}})
	})
	if err != nil {
		return nil, err
	}
	if err := n.startNetwork(ctx, 1); err != nil {
		return nil, err
	}
	clients, err := n.connectClients(ctx, firstDevice, d.deviceCount)
	if err != nil {
		return nil, err
	}
	stream, err := workload.OpenEcho(ctx, newDialFunc(clients[0], echoService))
	if err != nil {
		return nil, err
	}
	ingress, measured := n.routers[firstIngressIndex], &denialsResult{Devices: d.deviceCount}
	heapBefore, rssBefore, err := ingress.readMemory()
	if err := errors.Join(err, verifyListed(ctx, clients[0], formatService(0))); err != nil {
		return nil, err
	}
	measured.IngressCPUMs, err = measureCPU([]*server{ingress.server}, func() error {
		var group errgroup.Group
		group.Go(func() (err error) {
			measured.Echoes, err = stream.Measure(ctx, workload.Schedule{Period: connectPeriod, Duration: n.duration}, workload.RequestTimeout)
			return err
		})
		group.Go(func() (err error) {
			period := n.duration / time.Duration(d.serviceCount)
			measured.Deletions, err = measureNumbered(ctx, period, period*time.Duration(d.serviceCount), func(ctx context.Context, number int) error {
				return n.deleteObject(ctx, apiv1.Kind_KIND_SERVICE, formatService(number))
			})
			return err
		})
		return group.Wait()
	})
	if err != nil {
		return nil, err
	}
	heapAfter, rssAfter, err := ingress.readMemory()
	measured.HeapGrowthBytes, measured.RSSGrowthBytes = heapAfter-heapBefore, rssAfter-rssBefore
	for number := 0; number < d.serviceCount && err == nil; number++ {
		err = verifyDenial(ctx, clients[number%len(clients)], formatService(number))
	}
	return measured, err
}
