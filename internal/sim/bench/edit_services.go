package bench

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/wirrin-logistics/holdfast/internal/controller/store"
	"github.com/wirrin-logistics/holdfast/internal/sim/process"
	"github.com/wirrin-logistics/holdfast/internal/sim/workload"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
	"github.com/wirrin-logistics/holdfast/sdk"
)

const listenersPerHost = 100

type servicesResult struct {
	Services int `json:"services"`
	Watchers int `json:"watchers"`
	// ListMs is the time of a device's first list.
	ListMs   workload.Milliseconds `json:"list_ms"`
	StatusMs workload.Milliseconds `json:"cluster_status_ms"`
	// Each of these lasts --duration. NewService begins with the creation of one service that every watcher may dial.
	Idle       controlWindow `json:"idle"`
	NewService controlWindow `json:"new_service"`
	// UpdateMs is the time from that write until the last watcher had it.
	UpdateMs workload.Milliseconds `json:"update_ms"`
}

// controlWindow has all traffic between the ingress and the controllers, heartbeats included.
type controlWindow struct {
	ReceivedBytes   int64                 `json:"ingress_received_bytes"`
	SentBytes       int64                 `json:"ingress_sent_bytes"`
	ControllerCPUMs workload.Milliseconds `json:"controller_cpu_ms"`
}

type servicesBenchmark struct{ serviceCount, watcherCount, hostCount int }

func newServicesCommand() *cobra.Command {
	var s servicesBenchmark
	return newEditCommand("services", "Measure a long list of services, and what one new service costs its watchers", []countFlag{
		{&s.serviceCount, "services", 50_000, 1, "services that every device may dial"},
		{&s.watcherCount, "watchers", 50, 1, "devices at one ingress that watch their lists"},
		{&s.hostCount, "hosts", 0, 0, "hosts, each of which binds 100 of the services"},
	}, s.measure)
}

func formatAddress(service string) string { return service + ".site.example.com" }

func buildListedService(number int) *apiv1.Object {
	name := formatService(number)
	return store.NewObject(&apiv1.Service{
		Name: name, Attributes: []string{commonAttribute, fmt.Sprint("site-", number%4000)}, Addresses: []string{formatAddress(name)}, Ports: []string{"tcp/9100"},
	})
}

// listServiceNames returns the sorted names of echoService and of count numbered services.
func listServiceNames(count int) []string {
	names := []string{echoService}
	for number := range count {
		names = append(names, formatService(number))
	}
	slices.Sort(names)
	return names
}

// receiveView requires that the next view has exactly the expected services, with their addresses.
func receiveView(views <-chan sdk.View, expected []string) error {
	select {
	case view := <-views:
		isExpected := func(service sdk.Service, name string) bool {
			return service.Name == name && (name == echoService || strings.Join(service.Addresses, ",") == formatAddress(name))
		}
		if !slices.EqualFunc(view.Services, expected, isExpected) {
			return fmt.Errorf("%w: the list at index=%d has %d services, and differs from the %d expected", errWrongAnswer, view.Index, len(view.Services), len(expected))
		}
		return nil
	case <-time.After(setUpTimeout):
		return fmt.Errorf("no list has arrived within timeout=%s", setUpTimeout)
	}
}

// measureWindow calls start, and observes the ingress until --duration after that call began.
func measureWindow(ctx context.Context, n *editNetwork, start func() error) (window controlWindow, err error) {
	ingress := n.routers[firstIngressIndex]
	before, beforeErr := ingress.readReport(routerRequest{})
	window.ControllerCPUMs, err = measureCPU(n.cluster.servers, func() error {
		end := time.Now().Add(n.duration)
		err := start()
		process.Sleep(ctx, time.Until(end))
		return err
	})
	after, afterErr := ingress.readReport(routerRequest{})
	window.ReceivedBytes, window.SentBytes = after.ReceivedBytes-before.ReceivedBytes, after.SentBytes-before.SentBytes
	return window, errors.Join(beforeErr, err, afterErr, ctx.Err())
}

func (s *servicesBenchmark) startNetwork(ctx context.Context, n *editNetwork) ([]*sdk.Client, error) {
	if s.hostCount*listenersPerHost > s.serviceCount {
		return nil, fmt.Errorf("--hosts=%d bind %d services, expected at most --services=%d", s.hostCount, s.hostCount*listenersPerHost, s.serviceCount)
	}
	if err := n.startNetwork(ctx, 1); err != nil {
		return nil, err
	}
	if err := n.createObjects(ctx, s.serviceCount, buildListedService); err != nil {
		return nil, err
	}
	hosted := make([][]string, s.hostCount)
	for number := range s.hostCount * listenersPerHost {
		hosted[number%s.hostCount] = append(hosted[number%s.hostCount], formatService(number))
	}
	if err := n.startHosts(ctx, hosted); err != nil {
		return nil, err
	}
	firstDevice, err := n.createClients(ctx, s.watcherCount)
	if err != nil {
		return nil, err
	}
	return n.connectClients(ctx, firstDevice, s.watcherCount)
}

func (s *servicesBenchmark) measure(ctx context.Context, n *editNetwork) (any, error) {
	clients, err := s.startNetwork(ctx, n)
	if err != nil {
		return nil, err
	}
	measured := &servicesResult{Services: s.serviceCount, Watchers: s.watcherCount}
	watches, expected := make([]<-chan sdk.View, len(clients)), listServiceNames(s.serviceCount)
	for index, client := range clients {
		duration, err := measureDuration(func() error {
			watches[index] = client.WatchServices(ctx)
			return receiveView(watches[index], expected)
		})
		if err != nil {
			return nil, err
		}
		measured.ListMs = max(measured.ListMs, duration)
	}
	n.logger.Info("watchers have their lists", "count", len(clients))
	// The first window lets the prefetches and the records of terminators finish.
	for range 2 {
		if measured.Idle, err = measureWindow(ctx, n, func() error { return nil }); err != nil {
			return nil, err
		}
	}
	expected = listServiceNames(s.serviceCount + 1)
	measured.NewService, err = measureWindow(ctx, n, func() (err error) {
		measured.UpdateMs, err = measureDuration(func() error {
			err := n.commit(ctx, &apiv1.Transaction{Puts: []*apiv1.Object{buildListedService(s.serviceCount)}})
			for index := 0; index < len(watches) && err == nil; index++ {
				err = receiveView(watches[index], expected)
			}
			return err
		})
		return err
	})
	if err != nil {
		return nil, err
	}
	measured.StatusMs, err = measureDuration(func() error {
		_, err := n.cluster.admin.GetStatus(ctx)
		return err
	})
	return measured, err
}
