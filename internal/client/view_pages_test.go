package client

import (
	"slices"
	"testing"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
	"github.com/wirrin-logistics/holdfast/internal/auth/token"
	"github.com/wirrin-logistics/holdfast/internal/wire/protocol"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

// pageScript answers a device's lookups with replies in order, and then with UNAVAILABLE.
type pageScript struct {
	*testNetwork
	device  *testDevice
	replies []*wirev1.EdgeMessage
	// delivered holds what a watcher was given.
	delivered []*ServiceList
}

func newPageScript(t *testing.T) *pageScript {
	s := &pageScript{testNetwork: newTestNetwork(t, lan)}
	s.device = s.newDevice(nil)
	s.device.logIn()
	s.intercept = func(message *wirev1.DeviceMessage) *wirev1.EdgeMessage {
		if message.GetLookup() == nil {
			return nil
		}
		if len(s.replies) == 0 {
			return newErrorMessage(apierror.Unavailable)
		}
		reply := s.replies[0]
		s.replies = s.replies[1:]
		return reply
	}
	s.device.Watch(s.now, func(list *ServiceList) { s.delivered = append(s.delivered, list) })
	return s
}

func newPosition(version uint64, endID uint32) *wirev1.ViewPosition {
	return &wirev1.ViewPosition{Version: version, EndId: endID}
}

// signPage returns the reply at the index that equals the version of position. A service's ID is its name's first byte.
func (s *pageScript) signPage(base, position *wirev1.ViewPosition, removedIDs []uint32, names ...string) *wirev1.EdgeMessage {
	page := &wirev1.ViewPage{Base: base, Position: position, RemovedIds: removedIDs}
	for _, name := range names {
		page.Services = append(page.Services, &wirev1.ServiceEntry{Id: uint32(name[0]), Name: name})
	}
	reply, credentials := &wirev1.LookupReply{Index: position.Version, Page: encodeMessage(page)}, s.device.Credentials()
	statement := &wirev1.ViewStatement{IdentityId: credentials.ID, Index: reply.Index, PageDigest: token.HashView(reply.Page)}
	reply.Statement = token.Encode(token.SignViewStatement(testKey, credentials.ClusterID, statement))
	return &wirev1.EdgeMessage{Body: &wirev1.EdgeMessage_Lookup{Lookup: reply}}
}

func removeSignature(message *wirev1.EdgeMessage) *wirev1.EdgeMessage {
	message.GetLookup().Statement = nil
	return message
}

// lookUp runs a lookup that gets replies. Its outcome shows in delivered.
func (s *pageScript) lookUp(replies ...*wirev1.EdgeMessage) {
	s.replies = replies
	cancel := s.device.Lookup(s.now, func(*ServiceList, error) {})
	s.runFor(3 * time.Second)
	cancel(s.now, apierror.Unavailable)
}

// expectDelivered takes the names of each list, followed by "?" if it is unsigned.
func (s *pageScript) expectDelivered(t *testing.T, expected ...string) {
	t.Helper()
	var described []string
	for _, list := range s.delivered {
		text := ""
		for _, entry := range list.Services {
			text += entry.Name
		}
		if list.Statement == nil {
			text += "?"
		}
		described = append(described, text)
	}
	if !slices.Equal(described, expected) {
		t.Fatalf("lists = %q, expected %q", described, expected)
	}
}

func TestListIsDeliveredOnlyWhenComplete(t *testing.T) {
	s := newPageScript(t)
	first, second, third := newPosition(20, 'c'), newPosition(21, protocol.EndOfView), newPosition(22, 'b')
	s.lookUp(s.signPage(nil, first, nil, "b", "a"))
	s.expectDelivered(t)
	s.lookUp(s.signPage(first, second, []uint32{'a'}, "d", "c"))
	s.expectDelivered(t, "bcd")
	// A delta that does not fit ends before b, and leaves the list as it is until the rest has arrived.
	s.lookUp(s.signPage(second, third, nil, "a"))
	s.expectDelivered(t, "bcd")
	s.lookUp(s.signPage(third, newPosition(22, protocol.EndOfView), nil, "d2"))
	s.expectDelivered(t, "bcd", "ad2")
}

func TestRouterCannotOmitOrAlterPages(t *testing.T) {
	s := newPageScript(t)
	whole := func(version uint64) *wirev1.ViewPosition { return newPosition(version, protocol.EndOfView) }
	s.lookUp(s.signPage(nil, whole(20), nil, "a"))
	// The router drops the delta to version 21, replays an old page, and invents a first page.
	s.lookUp(s.signPage(whole(21), whole(22), nil, "c"))
	s.lookUp(s.signPage(nil, whole(19), nil, "z"))
	s.lookUp(removeSignature(s.signPage(nil, newPosition(22, 'b'), nil)), s.signPage(newPosition(22, 'b'), whole(22), nil, "b", "c"))
	s.expectDelivered(t, "a")

	// It presents the statement of a page as that of an empty view, and invents a delta.
	disguised := s.signPage(whole(20), whole(21), nil).GetLookup()
	disguised.View, disguised.Digest, disguised.Page = disguised.Page[:0], token.HashView(disguised.Page), nil
	s.lookUp(&wirev1.EdgeMessage{Body: &wirev1.EdgeMessage_Lookup{Lookup: disguised}})
	s.lookUp(removeSignature(s.signPage(whole(20), whole(21), []uint32{'a'}, "x")))
	s.expectDelivered(t, "a", "?", "x?")
	// The next delta applies to the last signed list.
	s.lookUp(s.signPage(whole(20), whole(22), nil, "b", "c"))
	s.expectDelivered(t, "a", "?", "x?", "abc")
}

func TestPagesRestartAtControllerThatIsBehind(t *testing.T) {
	s := newPageScript(t)
	s.lookUp(s.signPage(nil, newPosition(30, 'b'), nil, "a"), newErrorMessage(apierror.StaleReplica), s.signPage(nil, newPosition(25, protocol.EndOfView), nil, "b"))
	s.expectDelivered(t, "b")
}
