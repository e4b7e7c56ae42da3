// Package metrics exposes a controller to Prometheus. Apart from the API's own
// counters, it reads values at scrape time and so adds nothing to any request.
package metrics

import (
	"net/http"
	"path"
	"strings"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promhttp"
	dto "github.com/prometheus/client_model/go"
	"golang.org/x/time/rate"

	"github.com/wirrin-logistics/holdfast/internal/api/advice"
	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
	"github.com/wirrin-logistics/holdfast/internal/auth/pki"
	"github.com/wirrin-logistics/holdfast/internal/controller/audit"
	"github.com/wirrin-logistics/holdfast/internal/controller/diagnosis"
	"github.com/wirrin-logistics/holdfast/internal/controller/routerapi"
	"github.com/wirrin-logistics/holdfast/internal/controller/store"
	"github.com/wirrin-logistics/holdfast/internal/ids"
	"github.com/wirrin-logistics/holdfast/internal/version"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
)

// Sources holds what a scrape reads. All are required.
type Sources struct {
	Gateway         *routerapi.Gateway
	Audit           *audit.Log
	ReadStatus      func() *apiv1.ClusterStatus
	ReadView        func() *diagnosis.View
	ReadCredentials func() *pki.Credentials
}

// Registry holds one controller's metrics.
type Registry struct {
	registry     *prometheus.Registry
	collector    collector
	apiRequests  *prometheus.CounterVec
	apiDurations *prometheus.HistogramVec
}

// New returns a registry that reads sources.
func New(sources Sources) *Registry {
	r := &Registry{
		registry:  prometheus.NewRegistry(),
		collector: collector{sources, &expiringCounter{scans: rate.Sometimes{Interval: expiringScanInterval}}},
		apiRequests: prometheus.NewCounterVec(prometheus.CounterOpts{
			Name: "holdfast_api_requests_total", Help: "HTTPS API requests by outcome.",
		}, []string{"procedure", "code"}),
		apiDurations: prometheus.NewHistogramVec(prometheus.HistogramOpts{
			Name: "holdfast_api_request_duration_seconds", Help: "Time to answer an HTTPS API request.",
			Buckets: prometheus.ExponentialBuckets(0.00025, 2, 15),
		}, []string{"procedure"}),
	}
	// rate() misses the first increment of a series that does not start at 0.
	for _, code := range []apierror.Code{0, apierror.NoQuorum, apierror.OutcomeUnknown} {
		r.apiRequests.WithLabelValues("Apply", formatCode(code))
	}
	r.registry.MustRegister(r.apiRequests, r.apiDurations, collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	return r
}

// NewHandler serves /metrics.
func (r *Registry) NewHandler() http.Handler {
	mux := http.NewServeMux()
	mux.Handle("GET /metrics", promhttp.HandlerFor(prometheus.GathererFunc(r.gatherFamilies), promhttp.HandlerOpts{MaxRequestsInFlight: 8}))
	return mux
}

func (r *Registry) gatherFamilies() ([]*dto.MetricFamily, error) {
	registered, err := r.registry.Gather()
	e := emitter{}
	for _, family := range registered {
		e[strings.TrimPrefix(family.GetName(), namePrefix)] = family
	}
	r.collector.emitAll(e)
	return e.listFamilies(), err
}

// ObserveRequest counts one API request.
func (r *Registry) ObserveRequest(procedure string, err error, duration time.Duration) {
	name := path.Base(procedure)
	r.apiRequests.WithLabelValues(name, formatCode(apierror.CodeOf(err))).Inc()
	r.apiDurations.WithLabelValues(name).Observe(duration.Seconds())
}

func formatCode(code apierror.Code) string {
	if code == 0 {
		return "OK"
	}
	return code.Error()
}

// collector reads the sources.
type collector struct {
	sources  Sources
	expiring *expiringCounter
}

func (c collector) emitAll(e emitter) {
	e.emitCluster(c.sources.ReadStatus())
	e.emitGateway(c.sources.Gateway.Stats())
	view := c.sources.ReadView()
	e.emitConfiguration(view.Snapshot)
	e.emitRouters(view)
	e.emitServices(view)
	e.emitCertificates(view, c.sources.ReadCredentials(), c.expiring)
	e.emit("build_info", "1, with the controller's release.", 1, prometheus.Labels{"version": version.Number})
	stats := c.sources.Audit.Stats()
	e.emit("audit_dropped_events_total", "Audit events that a subscriber or the audit file lost.", float64(stats.DropCount), nil)
	e.emit("access_log_dropped_events_total", "Events that the access log lacks, because a disk or a queue was full.", float64(stats.LostCount), nil)
	e.emit("access_log_bytes", "Size of the access log.", float64(stats.StoredSize), nil)
}

func (e emitter) emitCluster(status *apiv1.ClusterStatus) {
	e.emitFlag("quorum", "1 if the controller has recently reached a majority.", status.Quorum, nil)
	e.emitFlag("leader", "1 if the controller leads.", status.Leader == status.Controller, nil)
	e.emit("failure_tolerance", "Voters that can still fail before writes stop.", float64(status.FailureTolerance), nil)
	e.emit("quorum_critical_regions", "Regions whose loss alone would end quorum.", float64(len(advice.ListCriticalRegions(advice.ListVoterRegions(status.Members)))), nil)
	e.emit("log_index", "Index of the configuration being served.", float64(status.Index), nil)
	e.emit("raft_term", "Current Raft term.", float64(status.Term), nil)
	e.emit("cluster_epoch", "Forced recoveries and restores so far.", float64(status.ClusterEpoch), nil)
	e.emit("pending_blocks", "Emergency blocks that are not yet committed.", float64(len(status.PendingBlocks)), nil)
	e.emit("logins_remaining_seconds", "Time until logins stop if the lease is not renewed.", float64(status.Lease.LoginsStopInMs)/1000, nil)
	e.emit("dials_remaining_seconds", "Time until dials stop if the lease is not renewed.", float64(status.Lease.DialsStopInMs)/1000, nil)
	if status.Lease.AgeMs >= 0 {
		e.emit("lease_age_seconds", "Time since the controller proved its state current. Absent if unknown.", float64(status.Lease.AgeMs)/1000, nil)
	}
	if status.ClusterTimeMs != 0 {
		e.emit("cluster_time_offset_seconds", "Cluster time minus the median wall clock of the controllers. Absent if unknown.", float64(status.ClusterTimeOffsetMs)/1000, nil)
	}
	// A controller with an empty disk is not among its own members.
	var isReady, isDiskStalled bool
	for _, member := range status.Members {
		if member.Suspension != "" && member.Name == status.Controller {
			e.emit("suspended", "1 while the controller takes no part in Raft. Otherwise absent.", 1, prometheus.Labels{"reason": member.Suspension})
			e.emit("suspended_data_directory", "1 while the controller takes no part in Raft, for the command that an alert suggests.", 1,
				prometheus.Labels{"data_directory": member.DataDirectory})
		}
		e.emitFlag("member_reachable", "1 if the controller hears the member.", member.Reachable, prometheus.Labels{"member": member.Name, "region": member.Region})
		e.emitFlag("member_voter", "1 if the member votes, and 0 if it is a standby or joins.", member.Voter, prometheus.Labels{"member": member.Name})
		isReady = isReady || member.Name == status.Controller && member.Ready
		isDiskStalled = isDiskStalled || member.Name == status.Controller && member.DiskStalled
	}
	e.emitFlag("disk_stalled", "1 if the controller's disk is full or stalled.", isDiskStalled, nil)
	e.emitFlag("ready", "1 if the controller serves requests.", isReady, nil)
}

func (e emitter) emitGateway(stats routerapi.Stats) {
	e.emit("routers_connected", "Routers with a control connection.", float64(stats.ConnectedRouters), nil)
	e.emit("circuits", "Circuits that the controller owns.", float64(stats.Circuits), nil)
	e.emit("cached_sessions", "Identities with a verified session token in the cache.", float64(stats.CachedTokens), nil)
	e.emit("queued_requests", "Router requests that wait for a worker.", float64(stats.QueuedRequests), nil)
	e.emit("circuits_opened_total", "Circuits whose open an ingress reported.", float64(stats.OpenedCircuits), nil)
	e.emit("circuits_delegated_total", "Circuits taken over or reconciled.", float64(stats.DelegatedCircuits), nil)
	e.emit("circuits_rerouted_total", "Circuits given a new path.", float64(stats.ReroutedCircuits), nil)
	e.emit("circuits_revoked_total", "Circuits closed by a revocation.", float64(stats.RevokedCircuits), nil)
	for _, operation := range stats.Operations {
		for code, count := range operation.Outcomes {
			e.emit("requests_total", "Logins, lookups, dials and other requests by outcome.", float64(count),
				prometheus.Labels{"operation": operation.Name, "code": formatCode(code)})
		}
		histogram, total := &dto.Histogram{SampleSum: new(operation.Sum.Seconds())}, uint64(0)
		for index, count := range operation.Buckets {
			if total += count; index < len(routerapi.LatencyBounds) {
				histogram.Bucket = append(histogram.Bucket, &dto.Bucket{CumulativeCount: new(total), UpperBound: new(routerapi.LatencyBounds[index].Seconds())})
			}
		}
		histogram.SampleCount = &total
		e.addMetric("request_duration_seconds", "Time to answer a request.", dto.MetricType_HISTOGRAM, prometheus.Labels{"operation": operation.Name}).Histogram = histogram
	}
}

func (e emitter) emitConfiguration(snapshot *store.Snapshot) {
	for number, name := range apiv1.Kind_name {
		if kind := apiv1.Kind(number); kind != apiv1.Kind_KIND_UNSPECIFIED {
			label := strings.ToLower(strings.TrimPrefix(name, "KIND_"))
			e.emit("objects", "Configuration objects by kind.", float64(snapshot.Count(kind)), prometheus.Labels{"kind": label})
		}
	}
	for provider := range snapshot.OIDCProviders() {
		e.emit("oidc_unknown_key_refusals_total", "ID tokens of enrolled staff that no committed key verified, since a provider last changed.",
			float64(snapshot.ReadKeyRefusals(provider.Name).Count), prometheus.Labels{"provider": provider.Name})
	}
}

func (e emitter) emitRouters(view *diagnosis.View) {
	topology := view.Topology()
	var connectionCount uint32
	for committed := range view.Snapshot.Routers() {
		id := ids.Router(committed.Id)
		router := topology.Routers[id]
		if router.Health == apiv1.RouterHealth_ROUTER_HEALTH_NOT_ENROLLED {
			continue
		}
		status := view.Routers[id]
		connectionCount += status.DeviceCount
		e.emitFlag("router_reachable", "1 if an enrolled router is connected to this controller, and not cut off from the transit routers.",
			status.Alive && status.Connected && router.Health != apiv1.RouterHealth_ROUTER_HEALTH_ISOLATED, prometheus.Labels{"router": router.Name, "region": router.Region})
		labels := prometheus.Labels{"router": router.Name}
		if status.Connected {
			e.emit("router_cpu_percent", "CPU use of a connected router, as a share of the processors that it can use.", float64(status.CPUPercent), labels)
			e.emit("router_queue_delay_ms", "How long input waits at a connected router.", float64(status.QueueDelayMs), labels)
		}
		if router.State == diagnosis.IncompatibleState {
			e.emit("router_incompatible", "1 while a router speaks another protocol version. Otherwise absent.", 1, labels)
		}
		if status.DuplicateAddress != "" {
			e.emit("router_duplicate", "1 while a second process uses a router's key. Otherwise absent.", 1, labels)
		}
	}
	for _, avoided := range view.ListAvoidances() {
		e.emit("avoided_delay_ms", "Mean delay of a node or a line that new connections avoid. Otherwise absent.", float64(avoided.Delay.Milliseconds()),
			prometheus.Labels{"kind": avoided.Kind, "name": avoided.Name, "reason": avoided.Reason})
	}
	outage, _ := view.DescribeOutage()
	e.emitFlag("network_outage", "1 if no router is online, or no two routers have a path.", outage != "", nil)
	e.emit("routers_online", "Routers that are connected or have a live link.", float64(topology.OnlineCount), nil)
	e.emit("transit_routers_online", "Transit routers among routers_online.", float64(topology.OnlineTransitCount), nil)
	e.emit("links_up", "Links that are up.", float64(topology.UpLinkCount), nil)
	e.emit("device_connections", "Connections of devices to routers that are online.", float64(connectionCount), nil)
}

func (e emitter) emitServices(view *diagnosis.View) {
	summaries := view.SummarizeServices()
	for service := range view.Snapshot.Services() {
		summary, labels := summaries[ids.Service(service.Id)], prometheus.Labels{"service": service.Name}
		e.emitFlag("service_reachable", "1 if a service has an online host that is not cut off from the transit routers.", summary.IsReachable, labels)
		e.emit("service_terminators_online", "Online terminators of a service.", float64(summary.OnlineCount), labels)
	}
}
