package promises

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
	"github.com/wirrin-logistics/holdfast/sdk"
)

// These tests each need one exact arrangement of faults, which the random episodes do not draw.
const (
	ingressRouter = "edge-1"
	egressRouter  = "edge-2"
	dialerName    = "dialer"
)

// connectionPair is both ends of one stream from ingressRouter to egressRouter.
type connectionPair struct{ client, host net.Conn }

// openPairs creates service with the given YAML fields, and opens pairCount streams to it.
func (c *cluster) openPairs(dialer *sdk.Client, service, fields string, pairCount int) (pairs []connectionPair) {
	_, err := c.runAsAdmin(fmt.Sprintf("kind: Service\nname: %s\nattributes: [hosted]\n%s", service, fields), "apply", "-f", "-")
	c.requireNoError(err)
	ctx, cancel := c.newTimeoutContext(convergenceTimeout)
	defer cancel()
	host := c.openClient(service+"-host", "host", sdk.WithRouters(egressRouter))
	c.waitForReplication()
	listener, err := host.Listen(ctx, service)
	c.requireNoError(err)
	for range pairCount {
		var pair connectionPair
		pair.client, err = dialer.Dial(ctx, service)
		c.requireNoError(err)
		pair.host, err = listener.Accept()
		c.requireNoError(err)
		pairs = append(pairs, pair)
	}
	return pairs
}

// waitForReplication returns once every controller has applied the acknowledged writes.
func (c *cluster) waitForReplication() {
	for _, controller := range c.admin {
		c.requireNoError(waitUntil(convergenceTimeout, func() error {
			_, err := controller.config.List(c.t.Context(), &apiv1.ListRequest{Kinds: []apiv1.Kind{apiv1.Kind_KIND_SERVICE}, Linearizable: true})
			return err
		}))
	}
}

func (c *cluster) openDialer() *sdk.Client {
	c.requireNoError(waitUntil(convergenceTimeout, c.checkHealth))
	return c.openClient(dialerName, "device", sdk.WithRouters(ingressRouter))
}

// transferByte sends one byte. It fails if the byte has not arrived when ctx ends.
func transferByte(ctx context.Context, writer, reader net.Conn) error {
	defer context.AfterFunc(ctx, func() { _ = reader.SetReadDeadline(time.Now()) })()
	if _, err := writer.Write([]byte{1}); err != nil {
		return err
	}
	_, err := io.ReadFull(reader, make([]byte, 1))
	return err
}

// requireReset sends bytes on pair until it is reset, which must happen within timeout.
func (c *cluster) requireReset(pair connectionPair, timeout time.Duration) {
	c.t.Helper()
	start := c.readClock()
	ctx, cancel := c.newTimeoutContext(timeout)
	defer cancel()
	var err error
	for ; err == nil && ctx.Err() == nil; time.Sleep(20 * time.Millisecond) {
		err = errors.Join(transferByte(ctx, pair.client, pair.host), transferByte(ctx, pair.host, pair.client))
	}
	if !errors.Is(err, sdk.ErrReset) || errors.Is(err, os.ErrDeadlineExceeded) {
		c.t.Fatalf("error=%v, expected a reset within timeout=%s", err, timeout)
	}
	c.t.Logf("reset after %s: %v", c.readClock()-start, err)
}

// resumptionBound is how long a server may take to learn that its client has vanished.
const resumptionBound = 30 * time.Second

// requireIdleReset requires that conn is reset within timeout, although it sends nothing.
func (c *cluster) requireIdleReset(conn net.Conn, timeout time.Duration) {
	c.t.Helper()
	ctx, cancel := c.newTimeoutContext(timeout)
	defer cancel()
	defer context.AfterFunc(ctx, func() { _ = conn.SetReadDeadline(time.Now()) })()
	if _, err := conn.Read(make([]byte, 1)); !errors.Is(err, sdk.ErrReset) {
		c.t.Fatalf("error=%v, expected a reset within timeout=%s", err, timeout)
	}
}

func (c *cluster) requireTransfer(pair connectionPair) {
	c.t.Helper()
	ctx, cancel := c.newTimeoutContext(stallBound)
	defer cancel()
	c.requireNoError(errors.Join(transferByte(ctx, pair.client, pair.host), transferByte(ctx, pair.host, pair.client)))
}

// listDialerCircuits returns the circuits of dialerName that controllers own.
func (c *cluster) listDialerCircuits(controllers ...endpoint) (circuits []*apiv1.CircuitStatus) {
	for _, controller := range controllers {
		response, err := controller.runtime.ListCircuits(c.t.Context(), &apiv1.ListRuntimeRequest{})
		c.requireNoError(err)
		circuits = append(circuits, response.Circuits...)
	}
	return slices.DeleteFunc(circuits, func(circuit *apiv1.CircuitStatus) bool { return circuit.Identity != dialerName })
}

func findNodeIndex(nodes []*node, name string) int {
	return slices.IndexFunc(nodes, func(n *node) bool { return n.Name == name })
}

// revokeBehindOwner isolates the owner of the dialer's circuit together with routers, and deletes the dialer at the majority, which it returns.
func (c *cluster) revokeBehindOwner(pair connectionPair, routers ...*node) (majority []*node) {
	var ownerIndex int
	c.requireNoError(waitUntil(convergenceTimeout, func() error {
		circuits := c.listDialerCircuits(c.admin...)
		if len(circuits) != 1 {
			return fmt.Errorf("circuits=%v, expected one", circuits)
		}
		ownerIndex = findNodeIndex(c.Controllers, circuits[0].Owner)
		return nil
	}))
	majority = slices.Delete(slices.Clone(c.Controllers), ownerIndex, ownerIndex+1)
	c.partitionNodes(append(routers, c.Controllers[ownerIndex]), majority)
	c.requireTransfer(pair)
	request := &apiv1.ApplyRequest{RequestId: "revoke", Transaction: &apiv1.Transaction{Deletes: []*apiv1.Reference{{Kind: apiv1.Kind_KIND_IDENTITY, Name: dialerName}}}}
	var response *apiv1.ApplyResponse
	c.requireNoError(waitUntil(convergenceTimeout, func() (err error) {
		response, err = c.admin[findNodeIndex(c.Controllers, majority[0].Name)].config.Apply(c.t.Context(), request)
		return err
	}))
	if status, result := c.fetchStatus(c.admin[ownerIndex]); result.Code != codeOK || status.Index >= response.Index {
		c.t.Fatalf("the owner has index=%d (%s), expected less than the revocation's index=%d", status.GetIndex(), result.Code, response.Index)
	}
	return majority
}

// The only informed controller has no quorum either, so nothing but its index distinguishes it from the owner.
func TestRevocationClosesCircuitOfStaleOwner(t *testing.T) {
	t.Parallel()
	c := startCluster(t, t.TempDir(), 10*time.Minute)
	c.startRelays()
	pair := c.openPairs(c.openDialer(), "revoked", "", 1)[0]
	for _, informed := range c.revokeBehindOwner(pair)[1:] {
		c.requireNoError(informed.Signal(syscall.SIGKILL))
	}
	c.requireReset(pair, degradedRevocationBound)
}

func TestRevocationKnownOnlyToEgressClosesCircuit(t *testing.T) {
	t.Parallel()
	c := startCluster(t, t.TempDir(), 10*time.Minute)
	c.startRelays()
	pair := c.openPairs(c.openDialer(), "revoked", "", 1)[0]
	c.revokeBehindOwner(pair, slices.DeleteFunc(slices.Clone(c.Routers), func(n *node) bool { return n.Name == egressRouter })...)
	c.requireReset(pair, degradedRevocationBound)
}

func TestOnlyFlaggedServiceClosesOnSessionExpiry(t *testing.T) {
	t.Parallel()
	const limit = 10 * time.Second
	c := startCluster(t, t.TempDir(), limit)
	dialer := c.openDialer()
	flagged, plain := c.openPairs(dialer, "flagged", "close_on_session_expiry: true\n", 1)[0], c.openPairs(dialer, "plain", "", 1)[0]
	// Refreshes keep the circuit open beyond the token that opened it.
	time.Sleep(limit + 2*time.Second)
	c.requireTransfer(flagged)
	for _, controller := range c.Controllers {
		controller.Kill()
	}
	c.requireReset(flagged, limit+time.Second)
	time.Sleep(2 * time.Second)
	c.requireTransfer(plain)
}

// The client sends nothing, so only the ingress's repair of idle circuits lets the host's byte through.
func TestHostWritesFirstOnIdleStreamsAfterTransitFailure(t *testing.T) {
	t.Parallel()
	c := startCluster(t, t.TempDir(), 10*time.Minute)
	pairs := c.openPairs(c.openDialer(), "idle", "", 300)
	failTransit := func(signal syscall.Signal, killedControllers ...*node) {
		// This exceeds the 3 s after which a circuit is idle, and the 2 s in which it gets a new backup.
		time.Sleep(4 * time.Second)
		transit := c.Routers[findNodeIndex(c.Routers, c.listDialerCircuits(c.admin...)[0].Path[1])]
		for _, controller := range killedControllers {
			controller.Kill()
		}
		c.requireNoError(transit.Signal(signal))
		start := c.readClock()
		ctx, cancel := c.newTimeoutContext(repairPeriod)
		defer cancel()
		results := make(chan error)
		for _, pair := range pairs {
			go func() { results <- transferByte(ctx, pair.host, pair.client) }()
		}
		var failures []error
		for range pairs {
			if err := <-results; err != nil {
				failures = append(failures, err)
			}
		}
		if len(failures) > 0 {
			t.Fatalf("%d of %d bytes did not arrive within %s after %s was %s: %v", len(failures), len(pairs), repairPeriod, transit.Name, signal, failures[0])
		}
		t.Logf("%s was %s, and the last byte arrived after %s", transit.Name, signal, c.readClock()-start)
	}
	failTransit(syscall.SIGKILL)
	failTransit(syscall.SIGSTOP, c.Controllers...)
}

// The random episodes revoke identities only. These changes instead invalidate what controllers cache for services, policies and routers.
func TestConfigurationChangesCloseCircuitsAndDenyDials(t *testing.T) {
	t.Parallel()
	c := startCluster(t, t.TempDir(), 10*time.Minute)
	dialer := c.openDialer()
	unaffected := c.openPairs(dialer, "unaffected", "", 1)[0]
	for _, change := range []struct {
		service, input string
		arguments      []string
	}{
		{"detached", "{kind: Service, name: detached}", []string{"apply", "-f", "-"}},
		{"deleted", "", []string{"delete", "service", "deleted"}},
		{"unbound", formatIdentity("unbound-host", "none"), []string{"apply", "-f", "-"}},
		{"narrowed", "{kind: Policy, name: dial, action: dial, identities: {any_of: [device]}, services: {names: [unaffected]}}", []string{"apply", "-f", "-"}},
		{"unroutable", "{kind: Policy, name: everyone-uses-edge-routers, action: use_router, identities: {any_of: [host]}, routers: {all: true}}", []string{"apply", "-f", "-"}},
	} {
		c.requireTransfer(unaffected)
		_, err := c.runAsAdmin(baseManifest, "apply", "-f", "-")
		c.requireNoError(err)
		// The later dials find the caches that the first one filled.
		pairs := c.openPairs(dialer, change.service, "", 20)
		_, err = c.runAsAdmin(change.input, change.arguments...)
		c.requireNoError(err)
		pair := pairs[len(pairs)-1]
		if change.service == "unroutable" {
			// The host cannot know that the client has no other router, and keeps its end for a resumption.
			c.requireIdleReset(pair.client, revocationBound)
			c.requireIdleReset(pair.host, resumptionBound)
		} else {
			c.requireReset(pair, revocationBound)
		}
		c.waitForReplication()
		ctx, cancel := c.newTimeoutContext(500 * time.Millisecond)
		if _, err = dialer.Dial(ctx, change.service); err == nil {
			t.Errorf("a dial of service=%s succeeded after its circuit was revoked", change.service)
		}
		cancel()
	}
}

// Each dial follows the acknowledgment of its grant at once, when followers may not have applied it and every cache is older.
func TestDialSucceedsJustAfterItsGrant(t *testing.T) {
	t.Parallel()
	c := startCluster(t, t.TempDir(), 10*time.Minute)
	dialer := c.openDialer()
	for round := range 100 {
		for _, attribute := range []string{"none", "device"} {
			puts := []*apiv1.Object{{Body: &apiv1.Object_Identity{Identity: &apiv1.Identity{Name: dialerName, Attributes: []string{attribute}}}}}
			request := &apiv1.ApplyRequest{RequestId: fmt.Sprint(attribute, round), Transaction: &apiv1.Transaction{Puts: puts}}
			c.requireNoError(waitUntil(convergenceTimeout, func() error {
				_, err := c.admin[round%len(c.admin)].config.Apply(t.Context(), request)
				return err
			}))
			if attribute == "none" {
				c.requireNoError(waitUntil(degradedRevocationBound, func() error {
					if result := c.performDial(dialer, echoService); result.Code != sdk.ErrPermissionDenied.Error() {
						return fmt.Errorf("round=%d: code=%s, expected a denial", round, result.Code)
					}
					return nil
				}))
			} else if result := c.performDial(dialer, echoService); result.Code != codeOK {
				t.Errorf("round=%d: %s", round, result.Message)
			}
		}
	}
}

// The survivors keep their routers' connections, so only their announcement of the lost indexes outdates the caches.
func TestRecoveryEndsGrantThatItUndoes(t *testing.T) {
	t.Parallel()
	c := startCluster(t, t.TempDir(), 10*time.Minute)
	c.startRelays()
	unaffected := c.openPairs(c.openDialer(), "unaffected", "", 1)[0]
	grantee := c.openClient("grantee", "none", sdk.WithRouters(ingressRouter))
	// Revoking a circuit also outdates its session, so idleGrantee holds none.
	idleGrantee := c.openClient("idle-grantee", "none", sdk.WithRouters(ingressRouter))
	c.waitForReplication()
	lost, survivors := c.Controllers[:3], c.Controllers[3:]
	c.partitionNodes(lost, survivors)
	grantAndDial := func(client *sdk.Client) (connection net.Conn) {
		c.requireNoError(waitUntil(convergenceTimeout, func() (err error) {
			if _, err = c.runAsAdmin(formatIdentity(client.Name(), "device"), "apply", "-f", "-"); err == nil {
				connection, err = client.Dial(t.Context(), echoService)
			}
			return err
		}))
		return connection
	}
	abortConnection(grantAndDial(idleGrantee))
	connection := grantAndDial(grantee)
	for _, n := range lost {
		n.Kill()
	}
	c.requireNoError(waitUntil(convergenceTimeout, func() error {
		_, err := runHoldfast("", "cluster", "recover", "--data-dir", survivors[0].DataDirectory, "--survivors", strings.Join(listNames(survivors), ","), "--confirm")
		return err
	}))
	c.requireIdleReset(connection, degradedRevocationBound)
	time.Sleep(revocationBound)
	for _, service := range []string{echoService, tunnelService, routerService} {
		if result := c.performDial(idleGrantee, service); result.Connected {
			t.Errorf("a dial of service=%s succeeded after the recovery had undone its grant", service)
		}
	}
	c.requireTransfer(unaffected)
}
