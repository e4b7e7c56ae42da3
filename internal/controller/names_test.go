package controller_test

import (
	"context"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/controller"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
)

func TestDenialNamesIdentityThatControllerNeverKnew(t *testing.T) {
	c := startCluster(t, 1)
	c.startNetwork()
	stolen := c.enroll(&apiv1.Identity{Name: "stolen"})
	c.DeleteObject(apiv1.Kind_KIND_IDENTITY, "stolen")
	c.StopControllers(0)
	config := c.LoadConfig(0)
	if err := os.RemoveAll(filepath.Join(config.DataDirectory, "deleted-names")); err != nil {
		t.Fatal(err)
	}
	c.StartController(0, controller.Options{Config: config})
	device := c.openSDK(stolen)
	c.WaitUntil("a denial names the identity", func() bool {
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		if _, err := device.Dial(ctx, "echo"); err == nil {
			t.Fatal("a deleted identity has dialed")
		}
		listed, _ := c.Admin.ListEvents(t.Context(), &apiv1.AuditFilter{Subject: "stolen", Types: []string{"denial"}})
		return slices.ContainsFunc(listed.GetEvents(), func(event *apiv1.AuditEvent) bool { return event.Actor == "stolen" })
	})
}
