package sdk

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"unique"

	"github.com/wirrin-logistics/holdfast/internal/apierror"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

// Service is a service that the identity may dial.
type Service struct {
	Name       string
	Attributes []string
}

// View is the identity's access at one index of the configuration log.
type View struct {
	// Index never decreases during the life of a Client.
	Index uint64
	// Services is sorted by name.
	Services []Service
}

// cachedView is empty while digest is nil. Clients of one process that have
// equal access share the encoding.
type cachedView struct {
	index   uint64
	digest  []byte
	encoded unique.Handle[string]
}

// Services returns what the identity may dial. An unchanged view is revalidated
// by digest. If every reachable controller is behind the cached view, Services
// returns that view.
func (c *Client) Services(ctx context.Context) (View, error) {
	err := c.retry(ctx, func() error {
		if c.loadView().digest == nil && c.session.loadToken() == "" {
			reply, err := c.session.logInWithView(ctx)
			if err != nil {
				return err
			}
			if reply != nil {
				return c.storeView(reply, cachedView{})
			}
		}
		return c.session.useToken(ctx, func(through *connection, sessionToken string) error {
			return c.updateView(ctx, through, sessionToken)
		})
	})
	if err != nil {
		return View{}, fmt.Errorf("list services: %w", err)
	}
	cached := c.loadView()
	var decoded wirev1.ServiceView
	if err := decoded.UnmarshalVT([]byte(cached.encoded.Value())); err != nil {
		return View{}, fmt.Errorf("decode the service view at index=%d: %w", cached.index, err)
	}
	view := View{Index: cached.index, Services: make([]Service, len(decoded.Services))}
	for index, entry := range decoded.Services {
		view.Services[index] = Service{Name: entry.Name, Attributes: entry.Attributes}
	}
	return view, nil
}

func (c *Client) loadView() cachedView {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.view
}

func (c *Client) updateView(ctx context.Context, through *connection, sessionToken string) error {
	held := c.loadView()
	request := &wirev1.LookupRequest{Token: sessionToken, MinIndex: held.index, Digest: held.digest}
	message, err := through.request(ctx, &wirev1.DeviceMessage{Body: &wirev1.DeviceMessage_Lookup{Lookup: request}}, through.retired)
	if errors.Is(err, apierror.StaleReplica) && held.digest != nil {
		return nil
	}
	if err != nil {
		return err
	}
	return c.storeView(message.GetLookup(), held)
}

// storeView applies the reply to a request that named held, unless the cache is newer.
func (c *Client) storeView(reply *wirev1.LookupReply, held cachedView) error {
	if len(reply.GetDigest()) == 0 {
		return apierror.New(apierror.Internal, "the view at index=%d has no digest", reply.GetIndex())
	}
	received := cachedView{index: reply.Index, digest: reply.Digest, encoded: held.encoded}
	if !bytes.Equal(reply.Digest, held.digest) {
		received.encoded = unique.Make(string(reply.View))
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if received.index >= c.view.index {
		c.view = received
	}
	return nil
}
