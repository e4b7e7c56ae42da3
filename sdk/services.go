package sdk

import (
	"context"
	"fmt"
	"slices"

	"github.com/wirrin-logistics/holdfast/internal/client"
	"github.com/wirrin-logistics/holdfast/internal/clock"
	"github.com/wirrin-logistics/holdfast/internal/sdkhook"
)

// Service is a service that the identity may dial.
type Service struct {
	Name       string
	Attributes []string
	// Addresses and Ports are as in the service's configuration.
	Addresses []string
	Ports     []string
	// Addressable says that each dial names a host, as DialHost does.
	Addressable bool
}

// View is the identity's access at one index of the configuration log.
type View struct {
	// Index never decreases during the life of a Client.
	Index uint64
	// Services is sorted by name.
	Services []Service
	viewHook
}

// Services returns what the identity may dial. The first call fetches the list in
// pages, and later ones only its changes. If every reachable controller is behind
// the cached view, Services returns that view.
func (c *Client) Services(ctx context.Context) (View, error) {
	var list *client.ServiceList
	lookUp := c.machine.Lookup
	if sdkhook.IsLinearizable(ctx) {
		lookUp = c.machine.LookupLinearizable
	}
	err := c.await(ctx, func(now clock.Instant, done func(error)) client.Cancel {
		return lookUp(now, func(view *client.ServiceList, err error) {
			list = view
			c.refreshUnreadViews(view)
			done(err)
		})
	})
	if err != nil {
		return View{}, fmt.Errorf("list services: %w", err)
	}
	return newView(list), nil
}

// newView shares no slice with list.
func newView(list *client.ServiceList) View {
	view := View{Index: list.Index, Services: make([]Service, len(list.Services))}
	if list.Statement != nil {
		view.viewHook = sdkhook.NewViewSignature(list.Statement.ControllerAddresses)
	}
	for index, entry := range list.Services {
		view.Services[index] = Service{
			Name: entry.Name, Attributes: slices.Clone(entry.Attributes), Addresses: slices.Clone(entry.Addresses), Ports: slices.Clone(entry.Ports), Addressable: entry.Addressable,
		}
	}
	return view
}

// refreshUnreadViews must precede each delivery of list, so that no watcher gets a lower index afterwards. It requires the lock.
func (c *Client) refreshUnreadViews(list *client.ServiceList) {
	if list == nil || list.Index <= c.deliveredIndex {
		return
	}
	c.deliveredIndex = list.Index
	var outdated []viewChannel
	for _, views := range c.watchers {
		if views.discardUnread() {
			outdated = append(outdated, views)
		}
	}
	for _, views := range outdated {
		views.sendView(list)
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

func (v viewChannel) sendView(list *client.ServiceList) {
	v.discardUnread()
	v <- newView(list)
}

// WatchServices delivers the view as soon as there is one, and again after each
// change. A slow receiver skips to the newest. The channel is closed when ctx
// ends or the Client is closed.
func (c *Client) WatchServices(ctx context.Context) <-chan View {
	views := make(viewChannel, 1)
	c.driver.Lock()
	defer c.driver.Unlock()
	c.watchers = append(c.watchers, views)
	stop := c.machine.Watch(c.driver.Now(), func(list *client.ServiceList) {
		views.discardUnread()
		c.refreshUnreadViews(list)
		views.sendView(list)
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
