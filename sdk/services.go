package sdk

import (
	"context"
	"fmt"

	"github.com/wirrin-logistics/holdfast/internal/clock"
	"github.com/wirrin-logistics/holdfast/internal/endpoint/device"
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
}

// Services returns what the identity may dial. An unchanged view is revalidated
// by digest. If every reachable controller is behind the cached view, Services
// returns that view.
func (c *Client) Services(ctx context.Context) (View, error) {
	var reply *wirev1.LookupReply
	err := c.await(ctx, func(now clock.Instant, done func(error)) device.Cancel {
		return c.machine.Lookup(now, func(view *wirev1.LookupReply, err error) {
			reply = view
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
	for index, entry := range decoded.Services {
		view.Services[index] = Service{Name: entry.Name, Attributes: entry.Attributes, Addresses: entry.Addresses, Ports: entry.Ports}
	}
	return view, nil
}

// WatchServices delivers the view as soon as there is one, and again after each
// change. A slow receiver skips to the newest. The channel is closed when ctx
// ends or the Client is closed.
func (c *Client) WatchServices(ctx context.Context) <-chan View {
	views := make(chan View, 1)
	discardUnread := func() {
		select {
		case <-views:
		default:
		}
	}
	c.driver.Lock()
	defer c.driver.Unlock()
	stop := c.machine.Watch(c.driver.Now(), func(reply *wirev1.LookupReply) {
		if view, err := decodeView(reply); err == nil {
			discardUnread()
			views <- view
		}
	})
	go func() {
		select {
		case <-ctx.Done():
		case <-c.lifetime.Done():
		}
		c.driver.Run(func(clock.Instant) { stop() })
		discardUnread()
		close(views)
	}()
	return views
}
