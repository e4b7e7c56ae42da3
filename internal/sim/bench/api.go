package bench

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"runtime"
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	"connectrpc.com/connect"
	"golang.org/x/sync/semaphore"

	"github.com/wirrin-logistics/holdfast/internal/api/apiclient"
	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
	"github.com/wirrin-logistics/holdfast/internal/auth/pki"
	"github.com/wirrin-logistics/holdfast/internal/clock"
	"github.com/wirrin-logistics/holdfast/internal/controller/store"
	"github.com/wirrin-logistics/holdfast/internal/sim/process"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
	"github.com/wirrin-logistics/holdfast/proto/holdfast/v1/apiv1connect"
)

const (
	// maxCallCount bounds the API calls in flight. An operation beyond it fails.
	maxCallCount = 4096
	// maxHTTPSDeviceCount bounds the certificates that set-up has to issue.
	maxHTTPSDeviceCount = 20_000
	writtenNamePrefix   = "written-"
	// leaderConnectionCount keeps one HTTP/2 connection, which one goroutine serves, from limiting the write rate.
	leaderConnectionCount = 8
)

// newCallStream runs each call on its own goroutine. call returns a check of its answer.
func newCallStream(call func(random uint64) (verify func() error, err error)) stream {
	inFlight := semaphore.NewWeighted(maxCallCount)
	return func(random *rand.Rand, started operation) {
		if !inFlight.TryAcquire(1) {
			started.finish(0, apierror.Overloaded)
			return
		}
		go func(value uint64) {
			defer inFlight.Release(1)
			verify, err := call(value)
			answeredAt := clock.ReadProcessClock()
			if err == nil {
				if err = verify(); err != nil {
					err = fmt.Errorf("%w: %w", errWrongAnswer, err)
				}
			}
			started.finish(answeredAt, err)
		}(random.Uint64())
	}
}

// writer creates one identity in each transaction.
type writer struct {
	ctx   context.Context
	admin *apiclient.Client
	// senders share the writes. admin holds the highest index that any of them has seen.
	senders    []*apiclient.Client
	lastNumber atomic.Int64

	mutex        sync.Mutex
	acknowledged []string
}

func newWriter(ctx context.Context, admin *apiclient.Client) *writer {
	return &writer{ctx: ctx, admin: admin, senders: []*apiclient.Client{admin}}
}

// connectToLeader replaces the senders with clients of the leader, which close when the writer's context ends.
func (w *writer) connectToLeader() error {
	status, err := w.admin.GetStatus(w.ctx)
	if err != nil {
		return err
	}
	leaderIndex := slices.IndexFunc(status.Members, (*apiv1.MemberStatus).GetLeader)
	if leaderIndex < 0 {
		return errors.New("the cluster has no leader")
	}
	w.senders = make([]*apiclient.Client, leaderConnectionCount)
	for index := range w.senders {
		sender, err := apiclient.New(w.admin.Credentials(), apiclient.Options{Controller: status.Members[leaderIndex].Address})
		if err != nil {
			return err
		}
		context.AfterFunc(w.ctx, func() { _ = sender.Close() })
		w.senders[index] = sender
	}
	return nil
}

// newStream with deletes also deletes an earlier identity each time, which makes the controller sweep its circuits.
func (w *writer) newStream(deletes bool) stream {
	return newCallStream(func(random uint64) (func() error, error) {
		name := fmt.Sprint(writtenNamePrefix, w.lastNumber.Add(1))
		transaction := store.Put(&apiv1.Identity{Name: name})
		w.mutex.Lock()
		if deletes && len(w.acknowledged) > 0 {
			transaction.Deletes, w.acknowledged = []*apiv1.Reference{{Kind: apiv1.Kind_KIND_IDENTITY, Name: w.acknowledged[0]}}, w.acknowledged[1:]
		}
		w.mutex.Unlock()
		earlierIndex := w.admin.Index()
		response, err := w.senders[random%uint64(len(w.senders))].Apply(w.ctx, &apiv1.ApplyRequest{Transaction: transaction})
		w.admin.ObserveIndex(response.GetIndex())
		return func() error {
			w.mutex.Lock()
			defer w.mutex.Unlock()
			w.acknowledged = append(w.acknowledged, name)
			if response.Index <= earlierIndex || response.Result.GetCreatedCount() != 1 {
				return fmt.Errorf("write of %s: response=%v, expected one creation after index=%d", name, response, earlierIndex)
			}
			return nil
		}, err
	})
}

// verify reads every acknowledged identity back. No write may be in flight.
func (w *writer) verify(ctx context.Context) error {
	stored := map[string]bool{}
	request := &apiv1.ListRequest{Kinds: []apiv1.Kind{apiv1.Kind_KIND_IDENTITY}, Linearizable: true, After: writtenNamePrefix, Limit: bulkBatchLength}
	for more := true; more; {
		response, err := w.admin.List(ctx, request)
		if err != nil {
			return fmt.Errorf("list the written identities: %w", err)
		}
		for _, object := range response.Objects {
			request.After = object.GetIdentity().GetName()
			stored[request.After] = true
		}
		more = response.Truncated && strings.HasPrefix(request.After, writtenNamePrefix)
	}
	for _, name := range w.acknowledged {
		if !stored[name] {
			return fmt.Errorf("%w: the acknowledged identity %s is missing", errWrongAnswer, name)
		}
	}
	return nil
}

// newHTTPSLoginStream opens a connection for each login, as the devices of a storm would have to.
func (b *benchmark) newHTTPSLoginStream(ctx context.Context) (stream, error) {
	c := b.cluster
	devices := make([]*pki.Credentials, min(maxHTTPSDeviceCount, len(c.plan.Devices)))
	services := make([]apiv1connect.DeviceServiceClient, len(devices))
	err := process.RunParallel(ctx, len(devices), runtime.GOMAXPROCS(0), func(_ context.Context, index int) (err error) {
		member := &c.plan.Devices[index]
		if devices[index], err = c.IssueIdentity(uint32(member.Identity), member.Name(), nil); err != nil {
			return err
		}
		transport := &http.Transport{TLSClientConfig: devices[index].ClientTLS(pki.ProtocolHTTP1, pki.RoleController), DisableKeepAlives: true}
		services[index] = apiv1connect.NewDeviceServiceClient(&http.Client{Transport: transport, Timeout: drainTimeout / 2}, "https://"+c.address,
			connect.WithAcceptCompression("gzip", nil, nil))
		return nil
	})
	return newCallStream(func(random uint64) (func() error, error) {
		index := random % uint64(len(devices))
		response, err := services[index].Login(ctx, &apiv1.LoginRequest{})
		return func() error { return c.verifySession(response.Token, devices[index].ID, devices[index].PublicKey()) }, err
	}), err
}
