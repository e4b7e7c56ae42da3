package dataplane

import (
	"fmt"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
	"github.com/wirrin-logistics/holdfast/internal/auth/pki"
	"github.com/wirrin-logistics/holdfast/internal/auth/token"
	"github.com/wirrin-logistics/holdfast/internal/clock"
	"github.com/wirrin-logistics/holdfast/internal/controller/store"
	"github.com/wirrin-logistics/holdfast/internal/endpoint"
	"github.com/wirrin-logistics/holdfast/internal/ids"
	"github.com/wirrin-logistics/holdfast/internal/router/controllers"
	"github.com/wirrin-logistics/holdfast/internal/router/egress"
	"github.com/wirrin-logistics/holdfast/internal/wire/protocol"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

// hostedTerminator serves alpha at a router as package hosting does. It runs on the process of a host
// that has closed its own listener, so that the checkers judge its streams as that host's.
type hostedTerminator struct {
	owner    *device
	router   *router
	uplink   *egress.Host
	endpoint *endpoint.Endpoint
	listener *endpoint.Listener
}

func newTerminatorObject(r *router, target string) *apiv1.Terminator {
	return &apiv1.Terminator{Name: "hosted", Service: "alpha", Router: r.name, Target: target}
}

// hostTerminator replaces the script's host with a terminator at r.
func (s *script) hostTerminator(r *router, resumeTimeout time.Duration) {
	const target = "10.0.0.5:80"
	s.host.runStep(s.host.listener.Close)
	s.commit(store.Put(newTerminatorObject(r, target)))
	s.setResumeTimeout(resumeTimeout)
	config := r.disk.Config()
	hosted, h := config.Hosted[0], &hostedTerminator{owner: s.host, router: r}
	h.uplink = egress.NewHost(h)
	h.endpoint = endpoint.New(endpoint.Config{
		Credentials: func() *pki.Credentials { return r.credentials }, Clock: s.host, Timers: s.host.timers, Random: s.host.newRandom(), AfterInput: s.host.runAfterInput,
	})
	h.listener = h.endpoint.Listen(endpoint.ListenerConfig{Service: "alpha", Output: h, Accept: s.host.acceptStream})
	h.listener.AdoptRanges(&wirev1.ServiceStatement{Index: config.Index, ExpiryMs: math.MaxInt64 / 2, ResumeTimeoutMs: hosted.ResumeTimeoutMs})
	s.host.runStep(func(now clock.Instant) { h.listener.SetRouters(now, []ids.Router{r.id}) })
	s.listeners[h.listener.Binding()] = s.host
	for _, each := range s.routers {
		// The checkers ask each replica about that host, which no ticket names.
		each.node.Pool.Feed.LearnSession(&token.Session{IdentityID: s.host.id, PublicKey: s.host.credentials.PublicKey(), Index: 1})
	}
	challenge := h.endpoint.Trust().NewChallenge()
	request := &wirev1.RouterMessage{Body: &wirev1.RouterMessage_Keys{Keys: &wirev1.KeysRequest{Nonce: challenge.Nonce}}}
	bind := func(now clock.Instant, reply *wirev1.ControllerMessage) {
		check(h.endpoint.Trust().AcceptKeys(challenge, reply.GetKeys()))
		h.listener.SetServiceID(ids.Service(hosted.ServiceId))
		binding, key := h.listener.Binding(), h.listener.HandshakeKey()
		check(r.node.Egress.Bind(now, h.uplink, "alpha", &wirev1.Presence{
			ServiceId: hosted.ServiceId, Instance: hosted.Name, Binding: uint64(binding), Online: true, HandshakeKey: key, TerminatorId: hosted.Id,
			Proof: token.SignListener(r.credentials.Key, r.credentials.ClusterID, "alpha", binding, key), HostKey: token.HashTarget(target),
		}, &wirev1.BindReply{Index: config.Index}))
	}
	r.runStep(func(now clock.Instant) { r.node.Pool.Call(now, controllers.Call{Request: request, Finish: bind}) })
	s.runFor(3 * time.Second)
}

func (h *hostedTerminator) Send(_ protocol.Flow, _ protocol.FrameType, flags protocol.Flags, header, body []byte) {
	received := slices.Concat(header, body)
	h.owner.runAfter(0, func(now clock.Instant) { check(h.endpoint.HandleRouted(now, flags, received)) })
}

func (h *hostedTerminator) SendMessage(_ protocol.Flow, _ protocol.Flags, message protocol.Message) {
	if unbound := message.(*wirev1.EdgeMessage).GetUnbound(); unbound != nil {
		h.owner.runAfter(0, func(now clock.Instant) { h.listener.Close(now, apierror.FromProto(unbound.Error)) })
	}
}

func (h *hostedTerminator) SendRouted(_ ids.Router, _ protocol.Flow, flags protocol.Flags, header, body []byte) {
	sent := slices.Concat(header, body)
	h.router.runAfter(0, func(now clock.Instant) { h.router.node.Egress.HandleHostFrame(now, h.uplink, flags, sent) })
}

func (h *hostedTerminator) RequestPath(ids.Router, *wirev1.PathRequest) {}
func (h *hostedTerminator) HandleDrained(clock.Instant)                 {}
func (h *hostedTerminator) LacksLeasedController() bool                 { return !h.router.node.Pool.HasCurrent() }

func TestTerminatorEditEndsStreamsIfEitherEndKnows(t *testing.T) {
	edits := map[string]func(s *script) *apiv1.Transaction{
		"deleted": func(*script) *apiv1.Transaction { return newDeletion(apiv1.Kind_KIND_TERMINATOR, "hosted") },
		"retargeted": func(s *script) *apiv1.Transaction {
			return store.Put(newTerminatorObject(s.findRouter(3), "10.0.0.6:80"))
		},
		"moved": func(s *script) *apiv1.Transaction {
			return store.Put(newTerminatorObject(s.findRouter(4), "10.0.0.5:80"))
		},
	}
	faults := map[string]func(s *script){
		"only the egress knows": func(s *script) { s.cut(s.listRouters(1, 2), s.listProcesses(isController), false) },
		"the stream is suspended": func(s *script) {
			s.client.suspend()
			s.runFor(time.Minute)
		},
		"no owner commands the ingress": func(s *script) {
			s.cut(s.listRouters(3, 4), s.listProcesses(isController), false)
			for _, c := range s.controllers {
				c.filter = dropCommands
			}
		},
	}
	for editName, edit := range edits {
		for faultName, startFault := range faults {
			t.Run(fmt.Sprint(editName, ", ", faultName), func(t *testing.T) {
				s := newScript(t)
				s.hostTerminator(s.findRouter(3), protocol.MaxResumeTimeout)
				opened := s.openStream(idlePattern)
				s.runFor(time.Second)
				startFault(s)
				// An edit of its settings, and a loss of something else, end nothing.
				kept := newTerminatorObject(s.findRouter(3), "10.0.0.5:80")
				kept.Cost, kept.ProxyProtocol = 7, true
				s.commit(store.Put(kept))
				s.revoke(permission{apiv1.Action_ACTION_DIAL, s.client, "beta"})
				if s.runFor(3 * time.Second); !opened.hosts[0].isOpen() {
					t.Fatalf("the stream has ended before the edit: %v", opened.hosts[0].err)
				}
				s.commit(edit(s))
				s.expectReset(healthyRevocationBound, opened.hosts[0])
			})
		}
	}
}

// dropCommands is a controller's filter.
func dropCommands(conn *connection, sent frame) {
	if message := new(wirev1.ControllerMessage); message.UnmarshalVT(sent.payload) != nil || message.GetRevoke() == nil {
		conn.queue(sent)
	}
}
