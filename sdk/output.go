package sdk

import (
	"context"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/api/apiclient"
	"github.com/wirrin-logistics/holdfast/internal/auth/pki"
	"github.com/wirrin-logistics/holdfast/internal/clock"
	"github.com/wirrin-logistics/holdfast/internal/endpoint/device"
)

// directoryTimeout covers a silent name server and a slow path.
const directoryTimeout = 30 * time.Second

// output is the device.Output of a Client. That interface's methods run with the lock held.
type output struct{ *Client }

func (o output) Connect(attachment *device.Attachment, timeout time.Duration) {
	go func() {
		if err := o.connectRouter(attachment, timeout); err != nil {
			o.reportDisconnect(attachment, err)
		}
	}()
}

func (o output) FetchIDToken() {
	go func() {
		idToken, err := o.options.idTokenSource(o.lifetime)
		o.driver.Run(func(now clock.Instant) { o.machine.HandleIDToken(now, idToken, err) })
	}()
}

func (o output) FetchDirectory(routers []string) {
	go func() {
		fetched, err := o.fetchDirectory(routers)
		o.driver.Run(func(now clock.Instant) { o.machine.HandleDirectory(now, fetched, err) })
	}()
}

func (c *Client) fetchDirectory(routers []string) (*pki.Credentials, error) {
	held := c.machine.Credentials()
	if len(held.Controllers) == 0 && c.options.controller == "" {
		return held, nil
	}
	api, err := apiclient.New(held, apiclient.Options{Controller: c.options.controller, Network: c.options.network})
	if err != nil {
		return nil, err
	}
	defer api.Close()
	ctx, cancel := context.WithTimeout(c.lifetime, directoryTimeout)
	defer cancel()
	return api.RefreshDirectory(ctx, routers...)
}

func (o output) SaveCredentials(credentials *pki.Credentials) { o.saver.Save(credentials) }

// ReportLogin calls the observer for one login after another.
func (o output) ReportLogin(login device.Login) {
	if o.options.loginObserver == nil {
		return
	}
	previous := o.observed
	observed := make(chan struct{})
	o.observed = observed
	go func() {
		defer close(observed)
		if previous != nil {
			<-previous
		}
		o.options.loginObserver(Login(login))
	}()
}
