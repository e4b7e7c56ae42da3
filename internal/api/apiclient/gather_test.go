package apiclient

import (
	"context"
	"fmt"
	"math"
	"net"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
	"github.com/wirrin-logistics/holdfast/internal/auth/pki"
	"github.com/wirrin-logistics/holdfast/internal/auth/token"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
)

func (f *fakeController) Block(_ context.Context, request *apiv1.BlockRequest) (*apiv1.BlockResponse, error) {
	if timeMs := f.clusterTimeMs.Load(); request.Prepare && timeMs != 0 {
		return &apiv1.BlockResponse{DecidedMs: timeMs}, nil
	}
	f.lastBlock.Store(request)
	_, err := f.handleRequest("block", request.MinIndex)
	return &apiv1.BlockResponse{Controllers: []string{f.address}, Identities: []string{request.Identity}}, err
}

// distantNetwork delays the TCP connect to address by dialDelay, and then delivers single bytes for readDelay.
type distantNetwork struct {
	memoryNetwork
	address              string
	dialDelay, readDelay time.Duration
}

func (n distantNetwork) Dial(ctx context.Context, address string) (net.Conn, error) {
	if address != n.address {
		return n.memoryNetwork.Dial(ctx, address)
	}
	time.Sleep(n.dialDelay)
	conn, err := n.memoryNetwork.Dial(ctx, address)
	return throttledReadConn{conn, time.Now().Add(n.readDelay)}, err
}

type throttledReadConn struct {
	net.Conn
	throttledUntil time.Time
}

func (c throttledReadConn) Read(buffer []byte) (int, error) {
	if time.Now().Before(c.throttledUntil) {
		time.Sleep(5 * time.Millisecond)
		buffer = buffer[:1]
	}
	return c.Conn.Read(buffer)
}

// A lost SYN delays a connect by 1 s.
func TestBlockAndBackupReachAControllerAfterALostSYN(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		fakes, identityFile := startFakes(t, 2)
		fakes[0].status.Index, fakes[1].status.PendingBlocks = 1, []string{"block,"}
		openDistantClient := func() *Client {
			c := must(Open(identityFile, Options{Network: distantNetwork{address: fakes[1].address, dialDelay: time.Second}}))
			t.Cleanup(func() { _ = c.Close() })
			return c
		}
		if response := must(openDistantClient().Block(t.Context(), "scanner")); !slices.Contains(response.Controllers, fakes[1].address) {
			t.Errorf("controllers=%v, expected %s among them", response.Controllers, fakes[1].address)
		}
		var backup strings.Builder
		if err := openDistantClient().Backup(t.Context(), &backup); err != nil || backup.String() != "block,snapshot" {
			t.Errorf("backup=%q error=%v, expected the distant controller's block and the other's snapshot", backup.String(), err)
		}
	})
}

func TestCircuitsIncludeAControllerWhoseHandshakeMakesProgress(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		fakes, identityFile := startFakes(t, 2)
		fakes[1].circuits = []*apiv1.CircuitStatus{{Id: "distant"}}
		c := must(Open(identityFile, Options{Network: distantNetwork{address: fakes[1].address, readDelay: 2 * gatherWindow}}))
		defer c.Close()
		if response := must(c.ListCircuits(t.Context(), &apiv1.ListRuntimeRequest{})); len(response.Circuits) != 1 {
			t.Errorf("circuits=%v, expected that of the distant controller", response.Circuits)
		}
	})
}

func TestBlockReachesAControllerThatIsStarting(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		fakes, identityFile := startFakes(t, 2)
		fakes[1].setAnswer(func() (uint64, error) {
			if requestIDs, _ := fakes[1].listRequests(); countMatchingIDs(requestIDs, "block") < 3 {
				return 0, apierror.New(apierror.NotReady, "starting")
			}
			return 1, nil
		})
		if response := must(openClient(t, identityFile).Block(t.Context(), "scanner")); !slices.Contains(response.Controllers, fakes[1].address) {
			t.Errorf("controllers=%v, expected %s among them", response.Controllers, fakes[1].address)
		}
	})
}

func countMatchingIDs(requestIDs []string, expected string) int {
	return len(slices.DeleteFunc(requestIDs, func(id string) bool { return id != expected }))
}

func TestBlockNamesAControllerThatStaysUnready(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		fakes, identityFile := startFakes(t, 2)
		fakes[1].setResult(0, apierror.New(apierror.NotReady, "starting"))
		if _, err := openClient(t, identityFile).Block(t.Context(), "scanner"); err == nil || !strings.Contains(err.Error(), "("+fakes[1].address+"): NOT_READY") {
			t.Errorf("error=%v, expected the refusal of %s", err, fakes[1].address)
		}
	})
}

func TestBlockAndBackupReachAMemberThatTheIdentityFileOmits(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		fakes, identityFile := startFakes(t, 2)
		credentials := must(pki.LoadCredentials(identityFile))
		credentials.Controllers = []string{fakes[0].address}
		fakes[0].status.Index, fakes[0].status.Members = 1, []*apiv1.MemberStatus{{Name: "added", Address: fakes[1].address}}
		fakes[1].status.PendingBlocks = []string{"block,"}
		c := must(New(credentials, Options{Network: memoryNetwork{}}))
		defer c.Close()
		if response := must(c.Block(t.Context(), "scanner")); !slices.Contains(response.Controllers, fakes[1].address) {
			t.Errorf("controllers=%v, expected %s among them", response.Controllers, fakes[1].address)
		}
		var backup strings.Builder
		if err := c.Backup(t.Context(), &backup); err != nil || backup.String() != "block,snapshot" {
			t.Errorf("backup=%q error=%v, expected the added controller's block and the other's snapshot", backup.String(), err)
		}
	})
}

// Waiting for gatherWindow takes at least 1.25 s.
func TestDistantGatherWithoutQuorumDoesNotOutwaitASilentController(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		const roundTrip = 250 * time.Millisecond
		fakes, identityFile := startFakes(t, 2)
		fakes[1].silent.Store(true)
		refuseAfterTimeout := func(ctx context.Context, _ *endpoint) (*apiv1.ListRoutersResponse, error) {
			timeout, isSet := ctx.Value(quorumTimeoutKey{}).(time.Duration)
			if !isSet {
				timeout = refusalTimeout
			}
			time.Sleep(timeout + roundTrip)
			return nil, apierror.New(apierror.NoQuorum, "no majority")
		}
		c, start := must(Open(identityFile, Options{Network: slowNetwork{roundTrip: roundTrip}})), time.Now()
		defer c.Close()
		_, err := gatherResponses(t.Context(), c.pool, selectReadPolicy(true), refuseAfterTimeout)
		if apierror.CodeOf(err) != apierror.NoQuorum || time.Since(start) >= gatherWindow+3*roundTrip {
			t.Errorf("error = %v after %s, expected NO_QUORUM before the end of gatherWindow", err, time.Since(start))
		}
	})
}

// One controller refuses at once, and the other falls silent when it gets the request.
func TestDistantGatherDoesNotOutwaitControllerThatFallsSilent(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		const roundTrip = 250 * time.Millisecond
		fakes, identityFile := startFakes(t, 2)
		var hasFallenSilent atomic.Bool
		refuseOrFallSilent := func(ctx context.Context, e *endpoint) (*apiv1.ListRoutersResponse, error) {
			if e.address == fakes[0].address {
				time.Sleep(roundTrip)
				return nil, apierror.New(apierror.NoQuorum, "no majority")
			}
			fakes[1].silent.Store(true)
			hasFallenSilent.Store(true)
			<-ctx.Done()
			return nil, ctx.Err()
		}
		c, start := must(Open(identityFile, Options{Network: slowNetwork{roundTrip: roundTrip}})), time.Now()
		defer c.Close()
		_, err := gatherResponses(t.Context(), c.pool, selectReadPolicy(true), refuseOrFallSilent)
		if !hasFallenSilent.Load() || apierror.CodeOf(err) != apierror.NoQuorum || time.Since(start) >= 2*roundTrip+quorumTimeout {
			t.Errorf("error = %v after %s with has_fallen_silent=%t, expected NO_QUORUM before the silent controller's quorumTimeout", err, time.Since(start), hasFallenSilent.Load())
		}
	})
}

// stalledNetwork holds the TCP connect to address until release is closed.
type stalledNetwork struct {
	memoryNetwork
	address string
	release <-chan struct{}
}

func (n stalledNetwork) Dial(ctx context.Context, address string) (net.Conn, error) {
	if address == n.address {
		select {
		case <-n.release:
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
	return n.memoryNetwork.Dial(ctx, address)
}

// refusingNetwork fails each TCP connect with an error that names its address.
type refusingNetwork struct{}

func (refusingNetwork) Dial(_ context.Context, address string) (net.Conn, error) {
	return nil, fmt.Errorf("dial %s: connection refused", address)
}

func TestBlockWithoutAnswerNamesEveryController(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		fakes, identityFile := startFakes(t, 3)
		c := must(New(must(pki.LoadCredentials(identityFile)), Options{Network: refusingNetwork{}}))
		defer c.Close()
		_, err := c.Block(t.Context(), "scanner")
		for _, fake := range fakes {
			if apierror.CodeOf(err) != apierror.Unavailable || !strings.Contains(err.Error(), fake.address) {
				t.Errorf("error = %v, expected UNAVAILABLE with address=%s", err, fake.address)
			}
		}
	})
}

// The silent controller answers only once the omitted one has the block, so it gets it only if nothing waited for its timeout.
func TestSilentControllerDelaysNoBlockOfAnUnknownNameAtAnOmittedMember(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		fakes, identityFile := startFakes(t, 3)
		credentials := must(pki.LoadCredentials(identityFile))
		credentials.Controllers = []string{fakes[0].address, fakes[1].address}
		fakes[0].status.Members = []*apiv1.MemberStatus{{Name: "added", Address: fakes[2].address}}
		isBlocked, release := context.WithCancel(t.Context())
		defer release()
		fakes[2].setAnswer(func() (uint64, error) {
			release()
			return 1, nil
		})
		c := must(New(credentials, Options{Network: stalledNetwork{address: fakes[1].address, release: isBlocked.Done()}}))
		defer c.Close()
		if response := must(c.Block(t.Context(), "scanner")); len(response.Controllers) != 3 {
			t.Errorf("controllers=%v, expected all 3", response.Controllers)
		}
		if requestIDs, minIndexes := fakes[0].listRequests(); minIndexes[slices.Index(requestIDs, "block")] != math.MaxUint64 {
			t.Errorf("min_indexes=%v, expected the first block to bind an unknown name", minIndexes)
		}
	})
}

func TestBlockIsSignedWithClusterTime(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		fakes, identityFile := startFakes(t, 1)
		clusterTimeMs := time.Now().Add(time.Hour).UnixMilli()
		fakes[0].clusterTimeMs.Store(clusterTimeMs)
		c := openClient(t, identityFile)
		must(c.Block(t.Context(), "scanner"))
		proof, credentials := fakes[0].lastBlock.Load().Proof, c.Credentials()
		if proof.GetTimeMs() != clusterTimeMs || !token.VerifyBlockRequest(credentials.PublicKey(), credentials.ClusterID, proof) {
			t.Errorf("proof=%v, expected a valid one with time_ms=%d", proof, clusterTimeMs)
		}
	})
}
