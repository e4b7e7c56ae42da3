package linkbench

import (
	"bytes"
	"context"
	"errors"
	"fmt"

	"github.com/wirrin-logistics/holdfast/internal/sim/testbed"
	"github.com/wirrin-logistics/holdfast/internal/sim/workload"
)

const (
	coreIP = "10.90.0.1"
	siteIP = "10.90.0.2"

	serviceName   = "workload"
	targetAddress = coreIP + ":8000"

	transitRouter = "transit"
	hostingRouter = "hosting"
	accessRouter  = "access"
)

// network is a controller, three routers in a row, and a host of the workload server.
type network struct {
	*testbed.Holdfast
	bed *testbed.Testbed
	// nextProxyPort is the port of the next proxy.
	nextProxyPort int
}

// startNetwork runs the access router in accessNamespace at accessIP, and everything else in core.
func startNetwork(ctx context.Context, bed *testbed.Testbed, executable string, core, accessNamespace *testbed.Namespace, accessIP string) (*network, error) {
	cluster, err := testbed.StartHoldfast(ctx, executable, core, coreIP+":7443")
	if err != nil {
		return nil, err
	}
	_, transitErr := cluster.StartRouter(ctx, core, transitRouter, coreIP+":7444", true)
	_, hostingErr := cluster.StartRouter(ctx, core, hostingRouter, coreIP+":7445", false)
	access, accessErr := cluster.StartRouter(ctx, accessNamespace, accessRouter, accessIP+":7446", false)
	if accessErr == nil {
		accessErr = waitUntilOnline(ctx, bed, access)
	}
	serviceErr := cluster.Apply(ctx, "- {kind: Service, name: "+serviceName+"}")
	_, hostErr := cluster.StartDevice(ctx, core, "host",
		fmt.Sprintf("host --service %s --target %s --router %s --health-interval 0", serviceName, targetAddress, hostingRouter))
	return &network{Holdfast: cluster, bed: bed, nextProxyPort: 9000}, errors.Join(transitErr, hostingErr, accessErr, serviceErr, hostErr)
}

// waitUntilOnline waits for a router, because a new device that names one which has never been online exits with an error.
func waitUntilOnline(ctx context.Context, bed *testbed.Testbed, router *testbed.Process) error {
	return bed.WaitUntilReady(ctx, func() error {
		log, err := router.ReadLog()
		if err == nil && !bytes.Contains(log, []byte("connected to controller")) {
			err = fmt.Errorf("router=%q has not reached the controller", router.Name)
		}
		return err
	})
}

// startProxy runs a device at the access router, and returns once the service answers through it.
func (n *network) startProxy(ctx context.Context, namespace *testbed.Namespace, name string) (workload.DialFunc, error) {
	address := fmt.Sprintf("127.0.0.1:%d", n.nextProxyPort)
	n.nextProxyPort++
	commandLine := fmt.Sprintf("proxy --service %s --listen %s --router %s", serviceName, address, accessRouter)
	if _, err := n.StartDevice(ctx, namespace, name, commandLine); err != nil {
		return nil, err
	}
	dial := namespace.NewDialFunc(address)
	return dial, n.bed.WaitUntilReady(ctx, func() error { return dial.Connect(ctx) })
}

// readPeakMemory returns each process's peak RSS in MiB. It fails if a process has exited.
func readPeakMemory(processes []*testbed.Process) (map[string]uint64, error) {
	peakMiB := map[string]uint64{}
	for _, process := range processes {
		usage, err := process.ReadUsage()
		if err != nil {
			return nil, err
		}
		peakMiB[process.Name] = usage.PeakRSSBytes >> 20
	}
	return peakMiB, nil
}
