package cli

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"sync/atomic"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/wirrin-logistics/holdfast/internal/system/monitoring"
	"github.com/wirrin-logistics/holdfast/sdk"
)

// serviceState is what the metrics and the readiness of host know of one service.
type serviceState struct {
	name string
	// listener is the latest, or nil before the first bind.
	listener      atomic.Pointer[sdk.Listener]
	isHealthy     atomic.Bool
	acceptedCount atomic.Uint64
}

func (s *serviceState) countRoutersAndStreams() (routerCount, streamCount int) {
	if listener := s.listener.Load(); listener != nil {
		return len(listener.Routers()), listener.StreamCount()
	}
	return 0, 0
}

// checkReady depends on no controller, so that their loss takes no replica out of service.
func (s *serviceState) checkReady() error {
	if routerCount, _ := s.countRoutersAndStreams(); routerCount == 0 {
		return fmt.Errorf("service %q is bound through no router", s.name)
	}
	if !s.isHealthy.Load() {
		return fmt.Errorf("the target of service %q fails its health check", s.name)
	}
	return nil
}

func (s *serviceState) collect(output chan<- prometheus.Metric) {
	emit := func(name, help string, valueType prometheus.ValueType, value float64) {
		output <- prometheus.MustNewConstMetric(prometheus.NewDesc("holdfast_host_"+name, help, nil, prometheus.Labels{"service": s.name}), valueType, value)
	}
	routerCount, streamCount := s.countRoutersAndStreams()
	readiness := 0.0
	if s.checkReady() == nil {
		readiness = 1
	}
	emit("ready", "1 if the service is bound and its target is healthy.", prometheus.GaugeValue, readiness)
	emit("routers", "Routers through which the service is bound.", prometheus.GaugeValue, float64(routerCount))
	emit("connections", "Connections and UDP flows that have not ended.", prometheus.GaugeValue, float64(streamCount))
	emit("connections_total", "Connections and UDP flows that clients have opened.", prometheus.CounterValue, float64(s.acceptedCount.Load()))
}

// startHostMonitor serves at address, unless that is empty, until stop is called. The host is not ready once ctx has ended.
func startHostMonitor(ctx context.Context, address string, services []*serviceState, logger *slog.Logger) (stop func(), err error) {
	if address == "" {
		return func() {}, nil
	}
	listener, err := net.Listen("tcp", address)
	if err != nil {
		return nil, fmt.Errorf("--metrics-listen: %w", err)
	}
	collect := func(output chan<- prometheus.Metric) {
		for _, service := range services {
			service.collect(output)
		}
	}
	checkReady := func() (err error) {
		if ctx.Err() != nil {
			return errors.New("the host is draining")
		}
		for _, service := range services {
			err = errors.Join(err, service.checkReady())
		}
		return err
	}
	serveContext, stop := context.WithCancel(context.WithoutCancel(ctx))
	go func() {
		if err := monitoring.Serve(serveContext, listener, collect, checkReady); !errors.Is(err, http.ErrServerClosed) {
			logger.Error("metrics are no longer served", "error", err)
		}
	}()
	return stop, nil
}
