package metrics

import (
	"strings"
	"testing"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/testutil"

	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
)

func TestControllerWithEmptyDiskReportsThatItIsNotReady(t *testing.T) {
	status := &apiv1.ClusterStatus{Controller: "c1", Lease: &apiv1.Lease{}}
	source := prometheus.CollectorFunc(func(output chan<- prometheus.Metric) { emitter{output}.emitCluster(status) })
	const expected = "# HELP holdfast_ready 1 if the controller serves requests.\n# TYPE holdfast_ready gauge\nholdfast_ready 0\n"
	if err := testutil.CollectAndCompare(source, strings.NewReader(expected), "holdfast_ready"); err != nil {
		t.Error(err)
	}
}
