package e2e

import (
	"fmt"
	"net"
	"strings"
	"testing"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/api/apiclient"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
)

func TestCallersIncludeCircuitThatSpansPeriod(t *testing.T) {
	t.Parallel()
	c := startDevCluster(t)
	service := c.startEchoService()
	api, err := apiclient.Open(c.AdminIdentity, apiclient.Options{})
	requireNoError(t, err)
	defer api.Close()
	conn, err := net.Dial("tcp", service.proxyAddress)
	requireNoError(t, err)
	defer conn.Close()
	requireNoError(t, exchangePayload(conn, []byte("scan"), connectTimeout))

	// Cluster time follows this machine's clock to within marginMs.
	const marginMs = 1500
	openedAtMs := time.Now().UnixMilli()
	time.Sleep(3 * marginMs * time.Millisecond)
	requireCallers := func(description string, fromMs, untilMs int64, expectedCount uint32) {
		t.Helper()
		filter := &apiv1.AuditFilter{Subject: "wms", FromMs: fromMs}
		if untilMs != 0 {
			filter.Before = &apiv1.EventCursor{TimeMs: untilMs}
		}
		waitUntil(t, convergenceTimeout, description, func() error {
			response, err := api.ListCallers(t.Context(), &apiv1.ListCallersRequest{Filter: filter})
			isExpected := response.GetCallerCount() == expectedCount && response.GetSpanningCircuitCount() == expectedCount
			return checkCondition(err == nil && isExpected, "response = %v, %v; expected count=%d", response, err, expectedCount)
		})
	}
	requirePastPeriods := func() {
		t.Helper()
		requireCallers("a period within the circuit has its caller", openedAtMs+marginMs, openedAtMs+2*marginMs, 1)
		requireCallers("a period before the circuit has none", openedAtMs-120_000, openedAtMs-60_000, 0)
	}
	requireCallers("a period with no end has the caller", openedAtMs+marginMs, 0, 1)
	requireCallers("a future period has none", openedAtMs+3_600_000, 0, 0)
	requirePastPeriods()
	c.runAsAdmin("audit", "--subject", "scanner", "--since", "1s", "--no-follow").requireExit(0).requireOutput("still open", `service "wms"`)

	// The next owner has no record of the circuit's start.
	owner := c.listItems("circuits")[0].Owner
	killNodes(c.findNode(owner))
	requirePastPeriods()
	c.runAsAdmin("get", "circuits").requireOutput("no list from "+owner, `"unanswered_controllers"`)

	conn.Close()
	waitUntil(t, convergenceTimeout, "the circuit has ended", func() error {
		return checkCondition(len(c.listItems("circuits")) == 0, "a circuit is listed")
	})
	requirePastPeriods()
}

func TestCallersIncludeCircuitWhoseRouterCrashed(t *testing.T) {
	t.Parallel()
	c := startDevCluster(t)
	service := c.startEchoService()
	api, err := apiclient.Open(c.AdminIdentity, apiclient.Options{})
	requireNoError(t, err)
	defer api.Close()
	conn, err := net.Dial("tcp", service.proxyAddress)
	requireNoError(t, err)
	defer conn.Close()
	requireNoError(t, exchangePayload(conn, []byte("scan"), connectTimeout))
	const marginMs = 1500
	fromMs := time.Now().UnixMilli() + marginMs
	time.Sleep(3 * marginMs * time.Millisecond)
	requireCallerCount := func(description string, fromMs int64, expected uint32) {
		t.Helper()
		filter := &apiv1.AuditFilter{Subject: "wms", FromMs: fromMs, Before: &apiv1.EventCursor{TimeMs: fromMs + 100}}
		waitUntil(t, convergenceTimeout, description, func() error {
			response, err := api.ListCallers(t.Context(), &apiv1.ListCallersRequest{Filter: filter})
			isExpected := response.GetCallerCount() == expected && response.GetSpanningCircuitCount() == expected
			return checkCondition(err == nil && isExpected, "response = %v, %v; expected count=%d", response, err, expected)
		})
	}

	killNodes(c.Routers...)
	conn.Close()
	laterMs := time.Now().UnixMilli() + marginMs
	waitUntil(t, convergenceTimeout, "the circuit is not listed", func() error {
		return checkCondition(len(c.listItems("circuits")) == 0 && time.Now().UnixMilli() > laterMs+marginMs, "a circuit is listed")
	})
	requireCallerCount("the owner's record has the caller", fromMs, 1)
	requireCallerCount("a period after the crash has none", laterMs, 0)
	c.startNodes(c.Routers...)
	waitUntil(t, convergenceTimeout, "the owner has dropped its record", func() error {
		events, err := api.ListEvents(t.Context(), &apiv1.AuditFilter{Types: []string{"dropped"}})
		return checkCondition(strings.Contains(fmt.Sprint(events), "has left this controller"), "events = %v, %v", events, err)
	})
	requireCallerCount("the log has the caller", fromMs, 1)
	requireCallerCount("a period after the crash has none", laterMs, 0)
}
