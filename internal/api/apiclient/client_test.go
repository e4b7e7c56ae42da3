package apiclient

import (
	"context"
	"crypto/tls"
	"errors"
	"net"
	"net/http"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/api/apicodec"
	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
	"github.com/wirrin-logistics/holdfast/internal/auth/pki"
	"github.com/wirrin-logistics/holdfast/internal/ids"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
	"github.com/wirrin-logistics/holdfast/proto/holdfast/v1/apiv1connect"
)

func must[Value any](value Value, err error) Value {
	if err != nil {
		panic(err)
	}
	return value
}

// fakeController answers every request with answer, which may be replaced.
type fakeController struct {
	apiv1connect.UnimplementedConfigServiceHandler
	apiv1connect.UnimplementedRuntimeServiceHandler
	apiv1connect.UnimplementedClusterServiceHandler
	address   string
	server    *http.Server
	circuits  []*apiv1.CircuitStatus
	ingresses []*apiv1.IngressEpoch
	// circuitsError, unless it is nil, answers ListCircuits.
	circuitsError atomic.Pointer[apierror.Error]
	status        apiv1.ClusterStatus
	routers       []*apiv1.RouterStatus
	explanation   *apiv1.ExplainResponse
	stream        pageStream
	// devices holds the identities at each index.
	devices    map[uint64][]*apiv1.DeviceStatus
	leaseAgeMs atomic.Pointer[string]
	// silent discards all output and keeps connections open.
	silent atomic.Bool
	// withholdsProbes leaves every probe unanswered.
	withholdsProbes atomic.Bool
	// quorumLostAt is nil while probes report quorum.
	quorumLostAt atomic.Pointer[time.Time]
	// clusterTimeMs answers the first step of a block, unless it is 0.
	clusterTimeMs atomic.Int64
	lastBlock     atomic.Pointer[apiv1.BlockRequest]

	mutex      sync.Mutex
	answer     func() (index uint64, err error)
	requestIDs []string
	minIndexes []uint64
}

type silenceableListener struct {
	net.Listener
	silent *atomic.Bool
}

func (l silenceableListener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	return silenceableConn{conn, l.silent}, err
}

type silenceableConn struct {
	net.Conn
	silent *atomic.Bool
}

func (c silenceableConn) Write(data []byte) (int, error) {
	if c.silent.Load() {
		return len(data), nil
	}
	return c.Conn.Write(data)
}

func (f *fakeController) setAnswer(answer func() (uint64, error)) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.answer = answer
}

func (f *fakeController) setResult(index uint64, err error) {
	f.setAnswer(func() (uint64, error) { return index, err })
}

func (f *fakeController) handleRequest(requestID string, minIndex uint64) (uint64, error) {
	f.mutex.Lock()
	f.requestIDs, f.minIndexes = append(f.requestIDs, requestID), append(f.minIndexes, minIndex)
	answer := f.answer
	f.mutex.Unlock()
	index, err := answer()
	if err != nil {
		return 0, apicodec.EncodeError(err)
	}
	return index, nil
}

func (f *fakeController) listRequests() ([]string, []uint64) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return slices.Clone(f.requestIDs), slices.Clone(f.minIndexes)
}

func (f *fakeController) Apply(_ context.Context, request *apiv1.ApplyRequest) (*apiv1.ApplyResponse, error) {
	index, err := f.handleRequest(request.RequestId, request.MinIndex)
	return &apiv1.ApplyResponse{Index: index}, err
}

func (f *fakeController) List(_ context.Context, request *apiv1.ListRequest) (*apiv1.ListResponse, error) {
	index, err := f.handleRequest("", request.MinIndex)
	if f.devices != nil && index < request.MinIndex {
		return nil, apicodec.EncodeError(apierror.StaleReplica)
	}
	response := &apiv1.ListResponse{Index: index}
	for _, device := range f.devices[index] {
		response.Objects = append(response.Objects, &apiv1.Object{Body: &apiv1.Object_Identity{Identity: &apiv1.Identity{Name: device.Name, Attributes: []string{"fleet"}}}})
	}
	if limit := int(request.Limit); limit > 0 && len(response.Objects) > limit {
		response.Objects, response.Truncated = response.Objects[:limit], true
	}
	return response, err
}

func (f *fakeController) ListCircuits(_ context.Context, request *apiv1.ListRuntimeRequest) (*apiv1.ListCircuitsResponse, error) {
	if err := f.circuitsError.Load(); err != nil {
		return nil, apicodec.EncodeError(err)
	}
	if f.status.Index < request.MinIndex {
		return nil, apicodec.EncodeError(apierror.StaleReplica)
	}
	response := &apiv1.ListCircuitsResponse{Index: f.status.Index, Ingresses: f.ingresses}
	for _, circuit := range f.circuits {
		if circuit.Epoch >= request.MinEpochs[ids.GetCircuitPrefix(circuit.Id)] {
			response.Circuits = append(response.Circuits, circuit)
		}
	}
	if limit := int(request.Limit); limit > 0 && len(response.Circuits) > limit {
		response.Circuits, response.Truncated = response.Circuits[:limit], true
	}
	return response, nil
}

// startFakes returns the controllers and an identity file that lists them. Call it within runInBubble.
func startFakes(t *testing.T, count int) ([]*fakeController, string) {
	controller := must(must(pki.NewRoot(time.Now())).IssueController(1, "c1", nil, time.Now()))
	fakes := make([]*fakeController, count)
	for index := range fakes {
		listener, mux := listenInMemory(), http.NewServeMux()
		fake := &fakeController{address: listener.Addr().String(), server: &http.Server{Handler: mux}}
		fake.setResult(1, nil)
		mux.HandleFunc("/healthz", func(writer http.ResponseWriter, request *http.Request) {
			if lostAt := fake.quorumLostAt.Load(); lostAt != nil {
				writer.Header().Set(apicodec.QuorumAgeHeader, strconv.FormatInt(time.Since(*lostAt).Milliseconds(), 10))
			}
			if ageMs := fake.leaseAgeMs.Load(); ageMs != nil {
				writer.Header().Set("Holdfast-Lease-Age-Ms", *ageMs)
			}
			if fake.withholdsProbes.Load() {
				<-request.Context().Done()
			}
		})
		mux.Handle(apiv1connect.NewConfigServiceHandler(fake))
		mux.Handle(apiv1connect.NewRuntimeServiceHandler(fake))
		mux.Handle(apiv1connect.NewDeviceServiceHandler(fakeDirectory{controller: fake}))
		mux.Handle(apiv1connect.NewClusterServiceHandler(fake))
		mux.Handle(apiv1connect.NewConsoleServiceHandler(fakeConsole{controller: fake}))
		go func() {
			_ = fake.server.Serve(tls.NewListener(silenceableListener{listener, &fake.silent}, controller.ServerTLS(pki.ProtocolHTTP2)))
		}()
		t.Cleanup(func() { _ = fake.server.Close() })
		fakes[index], controller.Controllers = fake, append(controller.Controllers, fake.address)
	}
	identityFile := filepath.Join(t.TempDir(), "admin.pem")
	if err := must(controller.IssueCredentials(pki.RoleIdentity, 1, "admin", pki.GenerateKey(), time.Now())).Save(identityFile); err != nil {
		t.Fatal(err)
	}
	return fakes, identityFile
}

func openClient(t *testing.T, identityFile string) *Client {
	c := must(Open(identityFile, Options{Network: memoryNetwork{}}))
	t.Cleanup(func() {
		if err := c.Close(); err != nil {
			t.Error(err)
		}
	})
	return c
}

// connectAll completes every handshake, so that none misses a retry window.
func connectAll(c *Client) {
	for _, e := range c.pool.listEndpoints() {
		<-e.startProbe()
	}
}

func requireWriteCode(t *testing.T, c *Client, requestID string, expected apierror.Code) {
	t.Helper()
	if _, err := c.Apply(t.Context(), &apiv1.ApplyRequest{RequestId: requestID}); apierror.CodeOf(err) != expected {
		t.Fatalf("request %q: error = %v, expected %v", requestID, err, expected)
	}
}

func TestSilentAndDeadControllersReceiveNoWrite(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		fakes, identityFile := startFakes(t, 3)
		warm := openClient(t, identityFile)
		connectAll(warm)
		warm.pool.preferred.Store(warm.pool.listEndpoints()[0])
		must(warm.List(t.Context(), &apiv1.ListRequest{}))
		fakes[0].silent.Store(true)
		_ = fakes[1].server.Close()
		fakes[2].setResult(0, apierror.NoQuorum)
		requireWriteCode(t, warm, "warm", apierror.NoQuorum)
		requireWriteCode(t, openClient(t, identityFile), "cold", apierror.NoQuorum)
		if received, _ := fakes[0].listRequests(); slices.Contains(received, "warm") || slices.Contains(received, "cold") {
			t.Errorf("the silent controller received %q", received)
		}
		_ = fakes[2].server.Close()
		ctx, cancel := context.WithTimeout(t.Context(), 200*time.Millisecond)
		defer cancel()
		if _, err := openClient(t, identityFile).Apply(ctx, &apiv1.ApplyRequest{}); !errors.Is(err, apierror.Unavailable) {
			t.Errorf("error = %v, expected UNAVAILABLE for a write that was never sent", err)
		}
	})
}

func TestWriteToAControllerThatFallsSilent(t *testing.T) {
	for name, testCase := range map[string]struct {
		secondAnswer error
		expected     apierror.Code
	}{
		"second has quorum":            {nil, 0},
		"second has no quorum":         {apierror.NoQuorum, apierror.OutcomeUnknown},
		"second denies the caller":     {apierror.PermissionDenied, apierror.OutcomeUnknown},
		"second reports the rejection": {apierror.New(apierror.Conflict, "rejected").WithIndex(7), apierror.Conflict},
	} {
		t.Run(name, func(t *testing.T) {
			runInBubble(t, func(t *testing.T) {
				fakes, identityFile := startFakes(t, 2)
				var isFirst atomic.Bool
				for _, fake := range fakes {
					fake.setAnswer(func() (uint64, error) {
						fake.silent.Store(isFirst.CompareAndSwap(false, true))
						return 7, testCase.secondAnswer
					})
				}
				c := openClient(t, identityFile)
				connectAll(c)
				requireWriteCode(t, c, "", testCase.expected)
				first, _ := fakes[0].listRequests()
				if second, _ := fakes[1].listRequests(); len(first) != 1 || first[0] == "" || !slices.Equal(first, second) {
					t.Errorf("request IDs = %q and %q, expected one equal ID", first, second)
				}
			})
		})
	}
}

func TestRefusedReadDoesNotWaitForASilentController(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		fakes, identityFile := startFakes(t, 2)
		var isFirst atomic.Bool
		for _, fake := range fakes {
			fake.setAnswer(func() (uint64, error) {
				fake.silent.Store(isFirst.CompareAndSwap(false, true))
				return 0, apierror.NoQuorum
			})
		}
		c := openClient(t, identityFile)
		connectAll(c)
		start := time.Now()
		if _, err := c.List(t.Context(), &apiv1.ListRequest{Linearizable: true}); !errors.Is(err, apierror.NoQuorum) || time.Since(start) >= quorumTimeout {
			t.Errorf("error = %v after %s, expected NO_QUORUM before timeout=%s", err, time.Since(start), quorumTimeout)
		}
	})
}

func TestLinearizableReadThatLosesItsControllerHasADeadline(t *testing.T) {
	for name, kill := range map[string]func(*fakeController){
		"silent": func(fake *fakeController) { fake.silent.Store(true) },
		"reset":  func(fake *fakeController) { _ = fake.server.Close() },
	} {
		t.Run(name, func(t *testing.T) {
			runInBubble(t, func(t *testing.T) {
				fakes, identityFile := startFakes(t, 2)
				var killFirst sync.Once
				for _, fake := range fakes {
					fake.quorumLostAt.Store(new(time.Now()))
					// No controller ever answers, so only the client's deadline ends the read.
					fake.setAnswer(func() (uint64, error) {
						killFirst.Do(func() { kill(fake) })
						<-t.Context().Done()
						return 1, nil
					})
				}
				c := openClient(t, identityFile)
				connectAll(c)
				ctx, cancel := context.WithTimeout(t.Context(), connectionTimeout/2)
				defer cancel()
				if _, err := c.List(ctx, &apiv1.ListRequest{Linearizable: true}); !errors.Is(err, apierror.NoQuorum) || ctx.Err() != nil {
					t.Errorf("error = %v, context error = %v, expected NO_QUORUM before the context's deadline", err, ctx.Err())
				}
			})
		})
	}
}

func TestSlowLinearizableReadIsNotAbandoned(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		fakes, identityFile := startFakes(t, 1)
		fakes[0].setAnswer(func() (uint64, error) {
			time.Sleep(2 * quorumTimeout)
			return 1, nil
		})
		if _, err := openClient(t, identityFile).List(t.Context(), &apiv1.ListRequest{Linearizable: true}); err != nil {
			t.Error(err)
		}
	})
}

func TestSlowControllerIsNotAbandoned(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		fakes, identityFile := startFakes(t, 1)
		fakes[0].setAnswer(func() (uint64, error) {
			time.Sleep(2 * quorumTimeout)
			return 1, nil
		})
		requireWriteCode(t, openClient(t, identityFile), "large", 0)
	})
}

func TestUnknownOutcomePersistsUntilLearned(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		fakes, identityFile := startFakes(t, 1)
		fakes[0].setResult(0, apierror.OutcomeUnknown)
		requireWriteCode(t, openClient(t, identityFile), "a", apierror.OutcomeUnknown)
		fakes[0].setResult(0, apierror.NoQuorum)
		requireWriteCode(t, openClient(t, identityFile), "a", apierror.OutcomeUnknown)
		requireWriteCode(t, openClient(t, identityFile), "b", apierror.NoQuorum)
		fakes[0].setResult(5, nil)
		requireWriteCode(t, openClient(t, identityFile), "a", 0)
		if openClient(t, identityFile).state.isUnknown("a") {
			t.Error("the outcome is still recorded as unknown")
		}
	})
}

func TestHighestIndexIsSharedThroughTheIdentityFile(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		fakes, identityFile := startFakes(t, 2)
		first, second := openClient(t, identityFile), openClient(t, identityFile)
		first.ObserveIndex(9)
		second.ObserveIndex(4)
		fakes[0].setResult(0, apierror.StaleReplica)
		fakes[1].setResult(12, nil)
		reader := openClient(t, identityFile)
		connectAll(reader)
		reader.pool.preferred.Store(reader.pool.listEndpoints()[0])
		must(reader.List(t.Context(), &apiv1.ListRequest{}))
		if _, minIndexes := fakes[1].listRequests(); !slices.Equal(minIndexes, []uint64{9}) {
			t.Errorf("min_index = %d, expected [9]", minIndexes)
		}
		if index := openClient(t, identityFile).Index(); index != 12 {
			t.Errorf("index = %d, expected 12", index)
		}
		if other := loadState(identityFile, "another cluster"); other.readIndex() != 0 {
			t.Errorf("index for another cluster = %d, expected 0", other.readIndex())
		}
	})
}

func TestHighestEpochWins(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		fakes, identityFile := startFakes(t, 3)
		fakes[0].circuits = []*apiv1.CircuitStatus{{Id: "1-a-1", Epoch: 1, Owner: "c1"}, {Id: "2-b-1", Epoch: 5, Owner: "c1"}}
		fakes[1].circuits = []*apiv1.CircuitStatus{{Id: "2-b-1", Epoch: 2, Owner: "c2"}, {Id: "1-a-1", Epoch: 3, Owner: "c2"}}
		c := openClient(t, identityFile)
		connectAll(c)
		fakes[2].silent.Store(true)
		var owners []string
		for _, circuit := range must(c.ListCircuits(t.Context(), &apiv1.ListRuntimeRequest{})).Circuits {
			owners = append(owners, circuit.Id+"="+circuit.Owner)
		}
		if expected := []string{"1-a-1=c2", "2-b-1=c1"}; !slices.Equal(owners, expected) {
			t.Errorf("owners = %q, expected %q", owners, expected)
		}
	})
}

func TestEnrollRefusesAControllerOutsideThePin(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		fakes, _ := startFakes(t, 1)
		pin := must(pki.FingerprintRoot(must(pki.NewRoot(time.Now())).Certificate))
		token := must(apicodec.EncodeGrant(&apiv1.EnrollmentGrant{RootFingerprints: [][]byte{pin[:]}, Controllers: []string{fakes[0].address}}))
		if _, err := Enroll(t.Context(), Enrollment{Token: token}, Options{Network: memoryNetwork{}}); !errors.Is(err, apierror.Unauthenticated) {
			t.Errorf("error = %v, expected UNAUTHENTICATED", err)
		}
	})
}

// The SDK imports this package, and must stay small enough for a device.
func TestImportsNoRaftOrStorage(t *testing.T) {
	for dependency := range strings.FieldsSeq(string(must(exec.Command("go", "list", "-deps", ".").Output()))) {
		if strings.HasPrefix(dependency, "go.etcd.io/") || strings.Contains(dependency, "pebble") || strings.Contains(dependency, "/internal/controller") {
			t.Errorf("the client depends on %s", dependency)
		}
	}
}
