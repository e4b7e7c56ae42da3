package admin

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/api/apiclient"
	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
	"github.com/wirrin-logistics/holdfast/internal/controller/store"
	"github.com/wirrin-logistics/holdfast/internal/ids"
	"github.com/wirrin-logistics/holdfast/internal/sim/history"
	"github.com/wirrin-logistics/holdfast/internal/sim/process"
	"github.com/wirrin-logistics/holdfast/internal/sim/provision"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
)

const (
	// A register is an identity whose one attribute holds a value. Registers sort
	// after every other identity, so that one List returns just them.
	registerCount   = 16
	registerPrefix  = "register-"
	registerFormat  = registerPrefix + "%02d"
	valueFormat     = "value-%d"
	maxKeysPerWrite = 3

	// maxWriteAttempts bounds the repeats of a write whose outcome is unknown.
	maxWriteAttempts = 3
	retryDelay       = 500 * time.Millisecond
)

// target is the ID of the only controller to ask, or anyController.
type target ids.Controller

const anyController target = 0

// operator is one administrator, who never accepts an index below one already seen.
type operator struct {
	child *process.Child
	id    uint32
	// clients is indexed by target. The first holds the operator's highest index.
	clients    []*apiclient.Client
	writeCount atomic.Uint32
}

func newOperator(child *process.Child, cluster *provision.Cluster, id uint32) (*operator, error) {
	o := &operator{child: child, id: id}
	network := child.Fabric.NewNetwork(child.Plan.Admin)
	for _, address := range append([]string{""}, cluster.Admin.Controllers...) {
		next, err := apiclient.New(cluster.Admin, apiclient.Options{Controller: address, Network: network})
		if err != nil {
			return nil, err
		}
		o.clients = append(o.clients, next)
	}
	return o, nil
}

// connect returns nil once every controller serves the operator's index.
func (o *operator) connect(ctx context.Context) error {
	return process.RunParallel(ctx, len(o.clients), len(o.clients), func(ctx context.Context, index int) error {
		_, err := o.listRegisters(ctx, target(index), false)
		return err
	})
}

func listAllKeys() []uint32 {
	keys := make([]uint32, registerCount)
	for index := range keys {
		keys[index] = uint32(index)
	}
	return keys
}

func drawKeys(random *rand.Rand) []uint32 {
	keys := listAllKeys()
	random.Shuffle(len(keys), func(i, j int) { keys[i], keys[j] = keys[j], keys[i] })
	keys = keys[:1+random.IntN(maxKeysPerWrite)]
	slices.Sort(keys)
	return keys
}

func buildRegisters(keys []uint32, value uint64) (objects []*apiv1.Object) {
	for _, key := range keys {
		objects = append(objects, store.NewObject(&apiv1.Identity{Name: fmt.Sprintf(registerFormat, key), Attributes: []string{fmt.Sprintf(valueFormat, value)}}))
	}
	return objects
}

// write sets keys to a value that is unique in the run, and puts changes in the same transaction.
func (o *operator) write(ctx context.Context, to target, keys []uint32, changes ...*apiv1.Object) {
	value := o.drawValue()
	transaction := &apiv1.Transaction{Puts: append(buildRegisters(keys, value), changes...)}
	for attempt := 1; ; attempt++ {
		record := o.apply(ctx, to, transaction, keys, value)
		if record.Code != apierror.OutcomeUnknown || attempt == maxWriteAttempts || !process.Sleep(ctx, retryDelay) {
			return
		}
	}
}

func (o *operator) drawValue() uint64 { return uint64(o.id)<<32 | uint64(o.writeCount.Add(1)) }

// apply makes and records one attempt. value is also the request ID.
func (o *operator) apply(ctx context.Context, to target, transaction *apiv1.Transaction, keys []uint32, value uint64) history.Write {
	ctx, cancel := context.WithTimeout(ctx, o.child.Plan.Scenario.Traffic.ConnectTimeout)
	defer cancel()
	record := history.Write{Client: o.id, Controller: ids.Controller(to), Start: o.child.Now(), Keys: keys, Value: value}
	response, err := o.clients[to].Apply(ctx, &apiv1.ApplyRequest{RequestId: fmt.Sprintf(valueFormat, value), Transaction: transaction})
	o.clients[anyController].ObserveIndex(response.GetIndex())
	record.End, record.Code, record.Index, record.RegionDurable = o.child.Now(), apierror.CodeOf(err), response.GetIndex(), response.GetRegionDurable()
	history.Append(o.child.Recorder, record)
	progress := process.Progress{Writes: 1}
	if err != nil {
		progress.RefusedWrites = 1
		o.logUnexpected("write", to, err)
	}
	o.child.AddProgress(progress)
	return record
}

func (o *operator) logUnexpected(operation string, to target, err error) {
	if !errors.Is(err, apierror.NoQuorum) {
		o.child.Logger.Warn(operation+" failed", "controller", to, "error", err)
	}
}

func (o *operator) listRegisters(ctx context.Context, from target, linearizable bool) (*apiv1.ListResponse, error) {
	response, err := o.clients[from].List(ctx, &apiv1.ListRequest{
		Kinds: []apiv1.Kind{apiv1.Kind_KIND_IDENTITY}, After: registerPrefix, Linearizable: linearizable, MinIndex: o.clients[anyController].Index(),
	})
	o.clients[anyController].ObserveIndex(response.GetIndex())
	return response, err
}

// read records the values of all registers in one snapshot.
func (o *operator) read(ctx context.Context, from target, linearizable bool) error {
	ctx, cancel := context.WithTimeout(ctx, o.child.Plan.Scenario.Traffic.ConnectTimeout)
	defer cancel()
	record := history.Read{Client: o.id, Controller: ids.Controller(from), Start: o.child.Now(), Linearizable: linearizable}
	response, err := o.listRegisters(ctx, from, linearizable)
	record.End, record.Code, record.Index = o.child.Now(), apierror.CodeOf(err), response.GetIndex()
	if err != nil {
		o.logUnexpected("read", from, err)
	} else if record.Entries, err = parseRegisters(response.Objects); err != nil {
		o.child.RecordIncident("read at index=%d from controller %d: %v", response.Index, from, err)
		return err
	}
	history.Append(o.child.Recorder, record)
	return err
}

func parseRegisters(objects []*apiv1.Object) ([]history.Entry, error) {
	if len(objects) != registerCount {
		return nil, fmt.Errorf("got %d registers, expected %d", len(objects), registerCount)
	}
	entries := make([]history.Entry, registerCount)
	for index, object := range objects {
		identity := object.GetIdentity()
		entries[index].Key = uint32(index)
		if identity.GetName() != fmt.Sprintf(registerFormat, index) || len(identity.Attributes) != 1 {
			return nil, fmt.Errorf("register %d is %v", index, identity)
		}
		if _, err := fmt.Sscanf(identity.Attributes[0], valueFormat, &entries[index].Value); err != nil {
			return nil, fmt.Errorf("register %d has attribute %q: %w", index, identity.Attributes[0], err)
		}
	}
	return entries, nil
}
