// Package metrics exports a router's state in the Prometheus format.
package metrics

import (
	"context"
	"errors"
	"net"
	"sync/atomic"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/wirrin-logistics/holdfast/internal/router"
	"github.com/wirrin-logistics/holdfast/internal/router/ingress"
	"github.com/wirrin-logistics/holdfast/internal/system/monitoring"
)

var eventNames = [...]string{
	ingress.EventDialAccepted:    "dial_accepted",
	ingress.EventOwnerChanged:    "owner_changed",
	ingress.EventCommandObeyed:   "command_obeyed",
	ingress.EventCommandRejected: "command_rejected",
	ingress.EventPathSwitched:    "path_switched",
	ingress.EventClosed:          "closed",
}

// Registry is safe for concurrent use.
type Registry struct {
	eventCounts [len(eventNames)]atomic.Uint64
}

// CountEvent is an ingress.Observer.
func (r *Registry) CountEvent(event ingress.Event) {
	if int(event.Kind) < len(r.eventCounts) {
		r.eventCounts[event.Kind].Add(1)
	}
}

// Serve answers GET /metrics and GET /ready at address until ctx ends.
func (r *Registry) Serve(ctx context.Context, address string, readStats func() router.Stats) error {
	listener, err := net.Listen("tcp", address)
	if err != nil {
		return err
	}
	collect := func(output chan<- prometheus.Metric) { r.collect(output, readStats()) }
	return monitoring.Serve(ctx, listener, collect, func() error { return checkReady(readStats()) })
}

// checkReady needs no controller, so that their loss takes no router out of service.
func checkReady(stats router.Stats) error {
	if stats.LinksUp == 0 && stats.ControllersReady == 0 && stats.Devices == 0 {
		return errors.New("the router has no link, no controller and no device")
	}
	return nil
}

func (r *Registry) collect(output chan<- prometheus.Metric, stats router.Stats) {
	emit := func(name, help string, valueType prometheus.ValueType, value float64, labels prometheus.Labels) {
		output <- prometheus.MustNewConstMetric(prometheus.NewDesc("holdfast_router_"+name, help, nil, labels), valueType, value)
	}
	emit("ingress_circuits", "Circuits that start at this router.", prometheus.GaugeValue, float64(stats.CircuitCount), nil)
	emit("egress_accesses", "Identities that recently reached a listener through this router, by listener and ingress.", prometheus.GaugeValue, float64(stats.EgressAccesses), nil)
	emit("terminators", "Listeners that are bound at this router.", prometheus.GaugeValue, float64(stats.Terminators), nil)
	emit("feed_index", "The log index of the policies by which this router decides.", prometheus.GaugeValue, float64(stats.FeedIndex), nil)
	emit("tickets", "Services with a cached ticket.", prometheus.GaugeValue, float64(stats.TicketCount), nil)
	const opensHelp = "Opens, by whether the cache answered them or they waited for a controller."
	emit("opens_total", opensHelp, prometheus.CounterValue, float64(stats.CacheHitCount), prometheus.Labels{"cache": "hit"})
	emit("opens_total", opensHelp, prometheus.CounterValue, float64(stats.CacheMissCount), prometheus.Labels{"cache": "miss"})
	emit("links_up", "Links to other routers that are up.", prometheus.GaugeValue, float64(stats.LinksUp), nil)
	emit("controllers_ready", "Connected controllers that are ready.", prometheus.GaugeValue, float64(stats.ControllersReady), nil)
	emit("devices", "Connected devices.", prometheus.GaugeValue, float64(stats.Devices), nil)
	emit("cpu_percent", "Share of its processors that the router used in the last second.", prometheus.GaugeValue, float64(stats.CPUPercent), nil)
	emit("queue_delay_ms", "Longest wait of new work in the last second.", prometheus.GaugeValue, float64(stats.QueueDelay.Milliseconds()), nil)
	emit("forwarded_frames_total", "Frames forwarded between links.", prometheus.CounterValue, float64(stats.ForwardedFrames), nil)
	for kind, name := range eventNames {
		if name != "" {
			emit("circuit_events_total", "Events of the circuits that start at this router.", prometheus.CounterValue,
				float64(r.eventCounts[kind].Load()), prometheus.Labels{"event": name})
		}
	}
}
