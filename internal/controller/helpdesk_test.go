package controller_test

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"os"
	"regexp"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
	"github.com/wirrin-logistics/holdfast/internal/auth/pki"
	"github.com/wirrin-logistics/holdfast/internal/config/bootstrap"
	"github.com/wirrin-logistics/holdfast/internal/controller"
	"github.com/wirrin-logistics/holdfast/internal/controller/audit"
	"github.com/wirrin-logistics/holdfast/internal/wire/transport"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
)

func TestRouterOfAnotherProtocolVersionIsNamed(t *testing.T) {
	c := startCluster(t, 1)
	credentials := c.enroll(&apiv1.Router{Name: "old"})
	c.enroll(&apiv1.Router{Name: "dead"})
	var outcomes []string
	for range 2 {
		conn, err := transport.DialTLS(t.Context(), transport.TCP{}, c.Controllers[0].Address(), credentials.ClientTLS("holdfast-control/1", pki.RoleController))
		if outcomes = append(outcomes, fmt.Sprint(err)); err == nil {
			defer conn.Close()
		}
	}
	if !strings.Contains(outcomes[0], "no application protocol") {
		t.Errorf("outcomes = %q, expected the router to learn the cause first", outcomes)
	}
	c.WaitUntil("only the old router is incompatible", func() bool {
		routers := must(c.Admin.ListRouters(t.Context(), &apiv1.ListRuntimeRequest{})).Routers
		return routers[0].State == "offline" && routers[1].State == "incompatible version"
	})
	if warnings := fmt.Sprint(must(c.Admin.GetStatus(t.Context())).Warnings); !strings.Contains(warnings, `incompatible version: it speaks "holdfast-control/1"`) {
		t.Errorf("warnings = %s, expected the protocol", warnings)
	}
}

func TestMetricsHaveLoadAndCertificates(t *testing.T) {
	c := newCluster(t, 1, bootstrap.Plan{})
	config := c.LoadConfig(0)
	config.MetricsAddress = "127.0.0.1:0"
	c.StartController(0, controller.Options{Config: config})
	c.waitForReplication()
	c.startNetwork()
	metrics := sendHTTP(t, &http.Client{}, "http://"+c.Controllers[0].MetricsAddress()+"/metrics", nil).body
	for _, pattern := range []string{
		`router_cpu_percent{router="edge"} \d`, `router_queue_delay_ms{router="edge"} \d`, `service_reachable{service="echo"} 0`, `identity_certificates_expiring 0`,
		// A year is 3.1536e+07 s.
		`certificate_remaining_seconds{kind="router",name="edge"} 3\.153\d*e\+07`, `certificate_remaining_seconds{kind="root",name="c1"} 6\.\d*e\+08`,
	} {
		if !regexp.MustCompile("\nholdfast_" + pattern).MatchString(metrics) {
			t.Errorf("no metric matches %s", pattern)
		}
	}
}

func TestDialWithNoHostIsLoggedWithoutItsRetries(t *testing.T) {
	c := startCluster(t, 1)
	c.startNetwork()
	device := c.openSDK(c.enroll(&apiv1.Identity{Name: "scanner"}))
	startedAt := time.Now()
	for range 2 {
		c.WaitUntil("the dial fails for lack of a host", func() bool {
			ctx, cancel := context.WithTimeout(t.Context(), time.Second)
			defer cancel()
			_, err := device.DialEarly(ctx, "echo", nil)
			return errors.Is(err, apierror.NoTerminator)
		})
	}
	events := must(c.Admin.ListEvents(t.Context(), &apiv1.AuditFilter{Types: []string{audit.TypeDenial}, Subject: "echo"})).Events
	if maxCount := 1 + int(time.Since(startedAt)/(10*time.Second)); len(events) == 0 || len(events) > maxCount || events[0].ErrorCode != "NO_TERMINATOR" || events[0].Identity != "scanner" {
		t.Errorf("events = %v, expected 1 to %d failed dials of the scanner", events, maxCount)
	}
}

func TestLostRecordsAreNamed(t *testing.T) {
	c := startCluster(t, 3)
	listGaps := func() string {
		return fmt.Sprint(must(c.Admin.ListCallers(t.Context(), &apiv1.ListCallersRequest{})).Gaps)
	}
	if gaps := listGaps(); gaps != "[]" {
		t.Errorf("a new cluster has gaps = %s", gaps)
	}
	c.StopControllers(2)
	c.WaitUntil("the status advises a repair", func() bool {
		return strings.Contains(must(c.Admin.GetStatus(t.Context())).NextStep, "replace the lost controllers: for each, run `holdfast cluster remove c3`")
	})
	if err := os.RemoveAll(c.LoadConfig(2).DataDirectory); err != nil {
		t.Fatal(err)
	}
	c.StartController(2, controller.Options{})
	c.WaitUntil("the empty disk is named", func() bool { return strings.Contains(listGaps(), "controller c3 started with no access log") })
	c.StopControllers(2)
	c.DeleteObject(apiv1.Kind_KIND_CONTROLLER, "c3")
	if gaps := listGaps(); !strings.Contains(gaps, "controller c3 was removed") {
		t.Errorf("gaps = %s, expected the removal", gaps)
	}
	later := &apiv1.AuditFilter{FromMs: time.Now().Add(time.Hour).UnixMilli()}
	if gaps := must(c.Admin.ListEvents(t.Context(), later)).Gaps; len(gaps) > 0 {
		t.Errorf("a later period has gaps = %q", gaps)
	}
}

func TestEventsOfAllControllersArePagedOnce(t *testing.T) {
	const deniedCount = 12
	c := startCluster(t, 3)
	credentials := c.enroll(&apiv1.Identity{Name: "scanner"})
	c.waitForReplication()
	var requests sync.WaitGroup
	for index := range 3 {
		device := c.connect(credentials, index)
		requireCode(t, "status", discard(device.GetStatus(t.Context())), apierror.PermissionDenied)
		for range deniedCount/3 - 1 {
			requests.Go(func() { _, _ = device.GetStatus(t.Context()) })
		}
	}
	requests.Wait()
	filter := &apiv1.AuditFilter{Types: []string{audit.TypeDenial}, Subject: "scanner", Limit: 5}
	var keys []string
	for isTruncated := true; isTruncated; {
		page := must(c.Admin.ListEvents(t.Context(), filter))
		for _, event := range page.Events {
			keys = append(keys, fmt.Sprint(event.Controller, event.Sequence))
			filter.Before = &apiv1.EventCursor{TimeMs: event.TimeMs, Sequence: event.Sequence, Controller: event.Controller}
		}
		isTruncated = page.Truncated && len(keys) <= deniedCount
	}
	if slices.Sort(keys); len(keys) != deniedCount || len(slices.Compact(keys)) != deniedCount {
		t.Errorf("events = %q, expected %d different ones", keys, deniedCount)
	}
}
