package control

import (
	"log/slog"
	"net"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/apierror"
	"github.com/wirrin-logistics/holdfast/internal/clock"
	"github.com/wirrin-logistics/holdfast/internal/ids"
	"github.com/wirrin-logistics/holdfast/internal/pki"
	"github.com/wirrin-logistics/holdfast/internal/wire"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

// fakeController answers every request with code, or with success if code is 0.
type fakeController struct {
	region string
	index  uint64
	code   apierror.Code
	silent bool
}

func (f fakeController) serve(conn *wire.Conn) {
	for {
		request := new(wirev1.RouterMessage)
		if conn.ReadMessage(request) != nil {
			return
		}
		reply := &wirev1.ControllerMessage{RequestId: request.RequestId, Body: &wirev1.ControllerMessage_Login{Login: &wirev1.LoginReply{}}}
		if f.code != 0 {
			reply.Body = &wirev1.ControllerMessage_Error{Error: apierror.ToProto(apierror.New(f.code, "refused").WithIndex(f.index))}
		}
		if !f.silent {
			_ = conn.SendMessage(reply)
		}
	}
}

type heartbeatHandler struct{ Handler }

func (heartbeatHandler) NewHeartbeat() *wirev1.Heartbeat { return new(wirev1.Heartbeat) }

// newTestPool prefers the controllers in the given order, and numbers them from 1.
func newTestPool(t *testing.T, controllers []fakeController) *Pool {
	state, err := LoadStateStore("", &pki.Credentials{})
	if err != nil {
		t.Fatal(err)
	}
	pool := NewPool(t.Context(), Options{Handler: heartbeatHandler{}, Clock: clock.System{}, State: state, Logger: slog.New(slog.DiscardHandler)})
	for index, controller := range controllers {
		left, right := net.Pipe()
		added := &session{
			id: ids.Controller(index + 1), conn: wire.NewConn(left, limits), preference: uint64(index), requests: map[uint64]pendingRequest{},
			status: &wirev1.Status{Ready: true, CanLogin: true, Region: controller.region, Index: controller.index},
		}
		added.recordLatency(200 * time.Millisecond)
		pool.sessions = append(pool.sessions, added)
		t.Cleanup(added.conn.Close)
		go controller.serve(wire.NewConn(right, limits))
		go func() {
			for {
				reply := new(wirev1.ControllerMessage)
				if added.conn.ReadMessage(reply) != nil {
					return
				}
				pool.handleReply(added, reply)
			}
		}()
	}
	return pool
}

func runCall(pool *Pool) (asked []ids.Controller, code apierror.Code) {
	var mutex sync.Mutex
	done := make(chan apierror.Code)
	pool.Call(Call{
		NewRequest: func(controller ids.Controller) *wirev1.RouterMessage {
			mutex.Lock()
			defer mutex.Unlock()
			asked = append(asked, controller)
			return new(wirev1.RouterMessage)
		},
		Finish: func(_ ids.Controller, reply *wirev1.ControllerMessage) {
			go func() { done <- apierror.Code(reply.GetError().GetCode()) }()
		},
	})
	code = <-done
	mutex.Lock()
	defer mutex.Unlock()
	return asked, code
}

func TestCallChoosesControllers(t *testing.T) {
	for _, testCase := range []struct {
		name          string
		controllers   []fakeController
		expectedAsked []ids.Controller
		expectedCode  apierror.Code
	}{
		{"asks one controller if it answers", []fakeController{{region: "east"}, {region: "west"}}, []ids.Controller{1}, 0},
		{"hedges to another region", []fakeController{{region: "east", silent: true}, {region: "east", silent: true}, {region: "west"}}, []ids.Controller{1, 3}, 0},
		{"moves on after an expired lease", []fakeController{{region: "east", code: apierror.LeaseExpired}, {region: "west"}}, []ids.Controller{1, 2}, 0},
		{"keeps a denial at the same index", []fakeController{{region: "east", index: 5, code: apierror.PermissionDenied}, {region: "west", index: 5}}, []ids.Controller{1}, apierror.PermissionDenied},
		{"retries a denial at a greater index", []fakeController{{region: "east", index: 5, code: apierror.PermissionDenied}, {region: "east", index: 4}, {region: "west", index: 6}}, []ids.Controller{1, 3}, 0},
		{"reports the most informative error", []fakeController{{region: "east", code: apierror.NoTerminator}, {region: "west", code: apierror.NotReady}}, []ids.Controller{1, 2}, apierror.NoTerminator},
	} {
		t.Run(testCase.name, func(t *testing.T) {
			asked, code := runCall(newTestPool(t, testCase.controllers))
			if !slices.Equal(asked, testCase.expectedAsked) || code != testCase.expectedCode {
				t.Errorf("asked %v with code %d, expected %v with code %d", asked, code, testCase.expectedAsked, testCase.expectedCode)
			}
		})
	}
}

func TestSilentControllerCostsOneHedge(t *testing.T) {
	pool := newTestPool(t, []fakeController{{region: "east", silent: true}, {region: "west"}})
	if _, code := runCall(pool); code != 0 {
		t.Fatal(code)
	}
	if asked, _ := runCall(pool); !slices.Equal(asked, []ids.Controller{2}) {
		t.Errorf("the second call asked %v, expected only controller 2", asked)
	}
}

func TestHeartbeatCorrectsASlowFirstSample(t *testing.T) {
	pool := newTestPool(t, []fakeController{{region: "west", silent: true}, {region: "central"}})
	pool.sessions[1].minLatency, pool.sessions[1].smoothedLatency = time.Second, time.Second
	getPreferred := func() ids.Controller { return pool.ListControllers(clock.ReadProcessClock(), nil)[0].ID }
	if preferred := getPreferred(); preferred != 1 {
		t.Fatalf("controller %d is preferred before any heartbeat, expected 1", preferred)
	}
	pool.Tick(clock.ReadProcessClock())
	for deadline := time.Now().Add(suspectTimeout / 2); getPreferred() != 2; time.Sleep(time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatal("controller 2 is not preferred after it answered a heartbeat")
		}
	}
}

func TestClusterTimeIncludesTheBeaconAge(t *testing.T) {
	pool, start := newTestPool(t, []fakeController{{region: "east"}}), time.Now()
	status := &wirev1.Status{Beacon: &wirev1.Beacon{TimeMs: 1000}, BeaconAgeMs: 400}
	if err := pool.handleStatus(pool.sessions[0], status, 0); err != nil {
		t.Fatal(err)
	}
	if timeMs := pool.ClusterTime().UnixMilli(); timeMs < 1400 || timeMs > 1401+time.Since(start).Milliseconds() {
		t.Errorf("cluster time = %d ms, expected 1400", timeMs)
	}
}
