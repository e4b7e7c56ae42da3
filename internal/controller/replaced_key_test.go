package controller_test

import (
	"errors"
	"testing"

	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
	"github.com/wirrin-logistics/holdfast/sdk"
)

func TestRunningClientLoadsOnlyTheNewKeyOfItsOwnIdentity(t *testing.T) {
	c := startCluster(t, 1)
	c.startNetwork()
	path := c.saveIdentity(c.enroll(&apiv1.Identity{Name: "scanner"}))
	device := must(sdk.Open(t.Context(), path))
	defer device.Close()
	c.WaitUntil("the device logs in", func() bool { return device.Reauthenticate(t.Context()) == nil })
	enrolled := c.enroll(&apiv1.Identity{Name: "scanner"})
	requireCode(t, "save another identity", c.enroll(&apiv1.Identity{Name: "other"}).Save(path), 0)
	if err := device.Reauthenticate(t.Context()); !errors.Is(err, sdk.ErrUnauthenticated) || device.Name() != "scanner" {
		t.Fatalf("error = %v, name = %q, expected UNAUTHENTICATED for scanner", err, device.Name())
	}
	requireCode(t, "save the new key", enrolled.Save(path), 0)
	requireCode(t, "log in with the new key", device.Reauthenticate(t.Context()), 0)
}

func TestRunningHostBindsWithTheKeyOfANewEnrollment(t *testing.T) {
	c := startCluster(t, 1)
	c.startNetwork()
	path := c.saveIdentity(c.enroll(&apiv1.Identity{Name: "server"}))
	host := must(sdk.Open(t.Context(), path))
	defer host.Close()
	listener := must(host.Listen(t.Context(), "echo"))
	enrolled := c.enroll(&apiv1.Identity{Name: "server"})
	c.WaitUntil("the old key is unbound", func() bool { return len(listener.Routers()) == 0 })
	requireCode(t, "save the new key", enrolled.Save(path), 0)
	c.WaitUntil("the new key is bound", func() bool { return len(listener.Routers()) == 1 })
}

func TestFirstBindUsesTheKeyOfANewEnrollment(t *testing.T) {
	c := startCluster(t, 1)
	c.startNetwork()
	path := c.saveIdentity(c.enroll(&apiv1.Identity{Name: "server"}))
	host, observer := must(sdk.Open(t.Context(), path)), must(sdk.Open(t.Context(), path))
	defer host.Close()
	defer observer.Close()
	observed := must(observer.Listen(t.Context(), "echo"))
	enrolled := c.enroll(&apiv1.Identity{Name: "server"})
	c.WaitUntil("the old key is unbound", func() bool { return len(observed.Routers()) == 0 })
	observer.Close()
	requireCode(t, "save the new key", enrolled.Save(path), 0)
	listener, err := host.Listen(t.Context(), "echo")
	requireCode(t, "listen", err, 0)

	device := must(sdk.Open(t.Context(), c.saveIdentity(c.enroll(&apiv1.Identity{Name: "scanner"}))))
	defer device.Close()
	c.WaitUntil("a dial succeeds", func() bool { _, err := device.Dial(t.Context(), "echo"); return err == nil })
	_, err = listener.Accept()
	requireCode(t, "accept", err, 0)
}
