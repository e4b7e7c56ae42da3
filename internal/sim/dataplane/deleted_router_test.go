package dataplane

import (
	"testing"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/clock"
	"github.com/wirrin-logistics/holdfast/internal/wire/protocol"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
)

// stubLinkConn is the connection of a router that ignores its deletion. It is never silent.
type stubLinkConn struct {
	protocol.Conn
	acceptor *router
	isClosed bool
}

func (c *stubLinkConn) Send(protocol.Flow, protocol.FrameType, protocol.Flags, []byte, []byte) {}
func (c *stubLinkConn) LastReceived() clock.Instant                                            { return c.acceptor.now }
func (c *stubLinkConn) Close()                                                                 { c.isClosed = true }

func (r *router) acceptStubLink(peer *router) (*stubLinkConn, error) {
	conn := &stubLinkConn{acceptor: r}
	_, err := r.node.Links.Add(r.now, peer.id, peer.credentials.PublicKey(), conn)
	return conn, err
}

func (s *script) stopAndDeleteRouter(deleted *router) {
	deleted.crash(stateExited)
	s.commit(newDeletion(apiv1.Kind_KIND_ROUTER, deleted.name))
}

// cutSiteAfterDeletion deletes router 4, and cuts off the site of routers 1 and 2 after delay.
func cutSiteAfterDeletion(t *testing.T, delay time.Duration) *script {
	s := newScript(t, addSiteDevices)
	s.stopAndDeleteRouter(s.findRouter(4))
	s.runFor(delay)
	s.cutSite()
	s.runFor(10 * time.Second)
	return s
}

func addSiteDevices(s *script) { s.client, s.host = s.addDevice("", 1), s.addDevice("beta", 1) }

func TestCutOffRouterRefusesDeletedRouter(t *testing.T) {
	s := cutSiteAfterDeletion(t, 2*time.Second)
	if _, err := s.findRouter(1).acceptStubLink(s.findRouter(4)); err == nil {
		t.Error("the deleted router's direct link was accepted")
	}
	if _, err := s.findRouter(1).acceptStubLink(s.findRouter(3)); err != nil {
		t.Errorf("an existing router's direct link was refused: %v", err)
	}
}

func TestDeletionClosesDirectLink(t *testing.T) {
	s := newScript(t, addSiteDevices)
	s.cut(s.listRouters(1, 2), s.listRouters(5, 6, 7), false)
	s.runFor(10 * time.Second)
	deleted, existing := must(s.findRouter(1).acceptStubLink(s.findRouter(4))), must(s.findRouter(1).acceptStubLink(s.findRouter(3)))
	s.stopAndDeleteRouter(s.findRouter(4))
	s.runFor(2 * time.Second)
	if !deleted.isClosed || existing.isClosed {
		t.Errorf("is_closed=%t for the deleted router and %t for the other, expected true and false", deleted.isClosed, existing.isClosed)
	}
}

func TestRouterRemembersDeletedRouter(t *testing.T) {
	s := cutSiteAfterDeletion(t, protocol.KeySetLifetime+2*time.Minute)
	if _, err := s.findRouter(1).acceptStubLink(s.findRouter(4)); err == nil {
		t.Error("the deleted router's direct link was accepted")
	}
}

// The survivor has the deletion of router 4, and lacks that of router 3.
func TestRouterForgetsOnlyDeletionThatRecoveryUndoes(t *testing.T) {
	s := newScript(t, addSiteDevices)
	s.stopAndDeleteRouter(s.findRouter(4))
	s.runFor(2 * time.Second)
	s.controllers[2].isLagging = true
	s.stopAndDeleteRouter(s.findRouter(3))
	s.runFor(2 * time.Second)
	s.forceRecovery(s.controllers[2])
	s.runFor(protocol.KeySetLifetime + 2*time.Minute)
	s.cutSite()
	s.runFor(10 * time.Second)
	_, keptErr := s.findRouter(1).acceptStubLink(s.findRouter(4))
	_, undoneErr := s.findRouter(1).acceptStubLink(s.findRouter(3))
	if keptErr == nil || undoneErr != nil {
		t.Errorf("error=%v for the deleted router and %v for the restored one, expected only the first", keptErr, undoneErr)
	}
}

// See journal/bugs/deleted-router-opens-direct-link.md.
func TestKnownIssueUninformedRouterAcceptsDeletedRouter(t *testing.T) {
	s := newScript(t, addSiteDevices)
	s.cutSite()
	s.stopAndDeleteRouter(s.findRouter(4))
	s.runFor(10 * time.Second)
	_, err := s.findRouter(1).acceptStubLink(s.findRouter(4))
	s.expectFailure(err == nil, "a router accepts a direct link from one whose deletion it has missed: error=%v", err)
}
