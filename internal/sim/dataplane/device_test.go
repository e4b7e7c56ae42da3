package dataplane

import (
	"fmt"
	"slices"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
	"github.com/wirrin-logistics/holdfast/internal/auth/pki"
	dialmachine "github.com/wirrin-logistics/holdfast/internal/client"
	"github.com/wirrin-logistics/holdfast/internal/clock"
	"github.com/wirrin-logistics/holdfast/internal/endpoint"
	"github.com/wirrin-logistics/holdfast/internal/ids"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

// device runs a client.Machine as sdk.Client does, and implements its Output.
type device struct {
	*process
	// checkpoint outlasts a start, as its file does.
	checkpoint *wirev1.ListenerCheckpoint
	// nextConnectDelays is added once to the measured round trip of a router, as a pause of the device would.
	nextConnectDelays map[*router]time.Duration
	id                ids.Identity
	credentials       *pki.Credentials
	// hasRegion makes the routers of the other region as far from the device as from its own routers.
	hasRegion bool
	// routerNames is in order of preference.
	routerNames []string
	// ingressCheckInterval is as in client.Config.
	ingressCheckInterval time.Duration
	// service is the one that it hosts, or "" for a client.
	service  string
	machine  *dialmachine.Machine
	listener *dialmachine.Listener
	// token and handshakeKey are the latest that routers have relayed.
	token        string
	handshakeKey []byte
	// listenerCount includes the listeners that are draining.
	listenerCount int
	// rejectionRate is the share of streams that the host's application rejects unread.
	rejectionRate float64
	// observeAccept, if set, gets each stream that the host's application takes.
	observeAccept func(end *streamEnd)
	// rejectionCode replaces REJECTED unless it is 0.
	rejectionCode apierror.Code
	// hasLostRouterSilently says that it has held a connection to a router that did not answer.
	hasLostRouterSilently bool
	load                  loadRecord
}

// addDevice adds a host of service, or a client of every service if that is "".
func (w *world) addDevice(service string, routerIDs ...int) *device {
	d := &device{id: ids.Identity(len(w.devices) + 1), service: service}
	d.process = w.addProcess(fmt.Sprint("device-", d.id), 0, d.startMachine)
	d.device = d
	credentials := *w.credentials.findDevice(d)
	d.credentials = &credentials
	for _, id := range routerIDs {
		name := w.routers[id-1].name
		d.routerNames = append(d.routerNames, name)
		credentials.Routers = append(credentials.Routers, pki.RouterAddress{Name: name, Address: name})
		w.permissions = append(w.permissions, permission{apiv1.Action_ACTION_USE_ROUTER, d, name})
	}
	w.devices = append(w.devices, d)
	if service != "" {
		w.hosts = append(w.hosts, d)
		w.permissions = append(w.permissions, permission{apiv1.Action_ACTION_BIND, d, service})
		return d
	}
	w.clients = append(w.clients, d)
	for _, name := range serviceNames {
		w.permissions = append(w.permissions, permission{apiv1.Action_ACTION_DIAL, d, name})
	}
	return d
}

func (d *device) startMachine(now clock.Instant) {
	d.machine = dialmachine.NewMachine(d.credentials, dialmachine.Config{
		Config:  endpoint.Config{Clock: d, Timers: d.timers, Random: d.newRandom(), AfterInput: d.runAfterInput},
		Routers: d.routerNames, Logger: d.newLogger(), IngressCheckInterval: d.ingressCheckInterval,
	}, d)
	d.listener = nil
	d.listenerCount = 0
	if d.service != "" {
		d.listen(now)
	}
}

// listen repeats a failed Listen, as the host command does.
func (d *device) listen(now clock.Instant) {
	options := dialmachine.ListenOptions{Service: d.service, Instance: d.name, RouterCount: 2, Accept: d.acceptStream}
	options.Checkpoint, options.SaveCheckpoint = d.checkpoint.CloneVT(), func(checkpoint *wirev1.ListenerCheckpoint) { d.checkpoint = checkpoint.CloneVT() }
	options.OnFinish = func() { d.listenerCount-- }
	d.listenerCount++
	d.machine.Listen(now, options, func(listener *dialmachine.Listener, err error) {
		if d.listener = listener; err != nil {
			d.runAfter(2*time.Second, d.listen)
		}
	})
}

func (d *device) Connect(attachment *dialmachine.Attachment, timeout time.Duration) {
	d.counts["connection attempts"]++
	machine := d.machine
	target := d.routers[slices.IndexFunc(d.routers, func(r *router) bool { return r.name == attachment.Router().Name })]
	disconnect := func(now clock.Instant, cause error) { machine.HandleDisconnect(now, attachment, cause) }
	dialer{
		from: d.process, to: target.process, timeout: timeout, handleFailure: disconnect,
		handleReachable: func(now clock.Instant, roundTrip time.Duration) time.Duration {
			roundTrip += d.nextConnectDelays[target]
			delete(d.nextConnectDelays, target)
			return machine.HandleReachable(now, attachment, roundTrip)
		},
		handleConnected: func(now clock.Instant, conn *connection) {
			conn.handleClose = disconnect
			conn.handleFrame = func(now clock.Instant, received frame) {
				d.observeArrival(&received)
				machine.HandleFrame(now, attachment, received.kind, received.flags, received.payload)
			}
			machine.HandleConnected(now, attachment, target.id, conn)
		},
	}.sendSYN(0)
}

// FetchDirectory fails, because a device reaches only routers.
func (d *device) FetchDirectory([]string) {
	d.runAfter(time.Millisecond, func(now clock.Instant) { d.machine.HandleDirectory(now, nil, apierror.Unavailable) })
}

func (d *device) FetchIDToken()                    { panic("no simulated device is staff") }
func (d *device) SaveCredentials(*pki.Credentials) {}

func (d *device) ReportLogin(_ time.Duration, reply *wirev1.LoginReply, err error) {
	d.trace("%s logs in: index=%d error=%v", d.name, reply.GetIndex(), err)
	if err == nil {
		d.token = reply.Token
	}
}
