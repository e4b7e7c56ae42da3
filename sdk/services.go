package sdk

import (
	"context"
	"fmt"

	"github.com/wirrin-logistics/holdfast/internal/clock"
	"github.com/wirrin-logistics/holdfast/internal/endpoint/device"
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
	var encoded device.View
	err := c.await(ctx, func(now clock.Instant, done func(error)) device.Cancel {
		return c.machine.Lookup(now, func(view device.View, err error) {
			encoded = view
			done(err)
		})
	})
	if err != nil {
		return View{}, fmt.Errorf("list services: %w", err)
	}
	return decodeView(encoded)
}

func decodeView(encoded device.View) (View, error) {
	entries, err := encoded.Decode()
	if err != nil {
		return View{}, err
	}
	view := View{Index: encoded.Index, Services: make([]Service, len(entries))}
	for index, entry := range entries {
		view.Services[index] = Service{Name: entry.Name, Attributes: entry.Attributes, Addresses: entry.Addresses, Ports: entry.Ports}
	}
	return view, nil
}

// WatchServices delivers the view as soon as there is one, and again after each
// change. A slow receiver skips to the newest. The channel is closed when ctx
// ends or the Client is closed.
func (c *Client) WatchServices(ctx context.Context) <-chan View {
	newest := make(chan device.View, 1)
	var stop func()
	c.driver.Run(func(now clock.Instant) {
		stop = c.machine.Watch(now, func(view device.View) {
			select {
			case <-newest:
			default:
			}
			newest <- view
		})
	})
	views := make(chan View)
	go func() {
		defer close(views)
		defer c.driver.Run(func(clock.Instant) { stop() })
		var next View
		// output is nil while next has been delivered.
		var output chan View
		for {
			select {
			case encoded := <-newest:
				if decoded, err := decodeView(encoded); err == nil {
					next = decoded
					output = views
				}
			case output <- next:
				output = nil
			case <-ctx.Done():
				return
			case <-c.lifetime.Done():
				return
			}
		}
	}()
	return views
}
