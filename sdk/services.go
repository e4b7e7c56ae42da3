package sdk

import (
	"context"
	"fmt"
	"slices"

	"github.com/wirrin-logistics/holdfast/internal/client"
	"github.com/wirrin-logistics/holdfast/internal/clock"
	"github.com/wirrin-logistics/holdfast/internal/endpoint/secure"
	"github.com/wirrin-logistics/holdfast/internal/sdkhook"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

// Service is a service that the identity may dial.
type Service struct {
	Name       string
	Attributes []string
	// Addresses and Ports are as in the service's configuration.
	Addresses []string
	Ports     []string
}

// View is the identity's access at one index of the configuration log.
type View struct {
	// Index never decreases during the life of a Client.
	Index uint64
	// Services is sorted by name.
	Services []Service
	viewHook
}

// Services returns what the identity may dial. An unchanged view is revalidated
// by digest. If every reachable controller is behind the cached view, Services
// returns that view.
func (c *Client) Services(ctx context.Context) (View, error) {
	var reply *wirev1.LookupReply
	err := c.await(ctx, func(now clock.Instant, done func(error)) client.Cancel {
		return c.machine.Lookup(now, func(view *wirev1.LookupReply, err error) {
			reply = view
			c.refreshUnreadViews(view)
			done(err)
		})
	})
	if err != nil {
		return View{}, fmt.Errorf("list services: %w", err)
	}
	return decodeView(reply)
}

func decodeView(reply *wirev1.LookupReply) (View, error) {
	var decoded wirev1.ServiceView
	if err := decoded.UnmarshalVT(reply.View); err != nil {
		return View{}, fmt.Errorf("decode the service view at index=%d: %w", reply.Index, err)
	}
	view := View{Index: reply.Index, Services: make([]Service, len(decoded.Services))}
	// The client has removed a statement that it could not verify.
	if statement := new(wirev1.ViewStatement); len(reply.Statement) > 0 && secure.ParseUnverified(reply.Statement, statement) {
		view.viewHook = sdkhook.NewViewSignature(statement.ControllerAddresses)
	}
	for index, entry := range decoded.Services {
		view.Services[index] = Service{Name: entry.Name, Attributes: entry.Attributes, Addresses: entry.Addresses, Ports: entry.Ports}
	}
	return view, nil
}

// refreshUnreadViews must precede each delivery of reply, so that no watcher gets a lower index afterwards. It requires the lock.
func (c *Client) refreshUnreadViews(reply *wirev1.LookupReply) {
	if reply.GetIndex() <= c.deliveredIndex {
		return
	}
	c.deliveredIndex = reply.Index
	var outdated []viewChannel
	for _, views := range c.watchers {
		if views.discardUnread() {
			outdated = append(outdated, views)
		}
	}
	for _, views := range outdated {
		views.sendView(reply)
	}
}

// viewChannel holds the one view that a watcher has not read. Senders hold the Client's lock.
type viewChannel chan View

func (v viewChannel) discardUnread() (hadUnread bool) {
	select {
	case <-v:
		return true
	default:
		return false
	}
}

func (v viewChannel) sendView(reply *wirev1.LookupReply) {
	if view, err := decodeView(reply); err == nil {
		v.discardUnread()
		v <- view
	}
}

// WatchServices delivers the view as soon as there is one, and again after each
// change. A slow receiver skips to the newest. The channel is closed when ctx
// ends or the Client is closed. While the list is too large to be sent, nothing is
// delivered: the Client logs an error, and Services returns ErrInvalidArgument.
func (c *Client) WatchServices(ctx context.Context) <-chan View {
	views := make(viewChannel, 1)
	c.driver.Lock()
	defer c.driver.Unlock()
	c.watchers = append(c.watchers, views)
	stop := c.machine.Watch(c.driver.Now(), func(reply *wirev1.LookupReply) {
		views.discardUnread()
		c.refreshUnreadViews(reply)
		views.sendView(reply)
	})
	go func() {
		select {
		case <-ctx.Done():
		case <-c.lifetime.Done():
		}
		c.driver.Run(func(clock.Instant) {
			stop()
			c.watchers = slices.DeleteFunc(c.watchers, func(other viewChannel) bool { return other == views })
		})
		views.discardUnread()
		close(views)
	}()
	return views
}
