// Package monitoring serves the metrics and the readiness of a router or a host.
package monitoring

import (
	"context"
	"fmt"
	"net"
	"net/http"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"github.com/wirrin-logistics/holdfast/internal/wire/transport"
)

// Serve answers GET /metrics and GET /ready on listener until ctx ends. An error of checkReady is the body of a 503.
func Serve(ctx context.Context, listener net.Listener, collect prometheus.CollectorFunc, checkReady func() error) error {
	registry := prometheus.NewRegistry()
	registry.MustRegister(collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}), collect)
	mux := http.NewServeMux()
	mux.Handle("GET /metrics", promhttp.HandlerFor(registry, promhttp.HandlerOpts{MaxRequestsInFlight: 4}))
	mux.HandleFunc("GET /ready", func(response http.ResponseWriter, _ *http.Request) {
		if err := checkReady(); err != nil {
			http.Error(response, err.Error(), http.StatusServiceUnavailable)
			return
		}
		fmt.Fprintln(response, "ready")
	})
	server := &http.Server{Handler: mux, ReadHeaderTimeout: 10 * time.Second, IdleTimeout: 5 * time.Minute}
	defer context.AfterFunc(ctx, func() { server.Close() })()
	return server.Serve(transport.LimitConnections(listener))
}
