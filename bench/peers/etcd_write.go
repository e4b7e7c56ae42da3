package main

import (
	"context"
	"crypto/ed25519"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/spf13/cobra"
	"go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/wirrin-logistics/holdfast/internal/sim/bench"
	"github.com/wirrin-logistics/holdfast/internal/sim/process"
)

const (
	writeMemberCount = 5
	// initialWriteRate is where the search starts, per processor.
	initialWriteRate = 1000
	// transactionLength is etcd's default --max-txn-ops.
	transactionLength  = 128
	bulkConcurrency    = 32
	readBackPageLength = 20_000

	// writtenKeyEnd is the first key after all that start with writtenKeyPrefix.
	writtenKeyPrefix, writtenKeyEnd = "written-", "written."
)

func newEtcdWriteCommand() *cobra.Command {
	return newEtcdCommand("etcd-write", "Single puts of new keys to the leader of five etcd members, with fsync", writeMemberCount,
		func(ctx context.Context, environment *bench.Environment, clients etcdClients) (bench.Workload, error) {
			writer := &etcdWriter{ctx: ctx, clients: clients}
			return bench.Workload{InitialRate: initialWriteRate, Call: writer.putKey, VerifyState: writer.verifyKeys}, loadIdentities(ctx, environment, clients)
		})
}

// loadIdentities stores a value of a public key's size under each device's name.
func loadIdentities(ctx context.Context, environment *bench.Environment, clients etcdClients) error {
	devices, value, startedAt := environment.Plan.Devices, make([]byte, ed25519.PublicKeySize), time.Now()
	transactionCount := (len(devices) + transactionLength - 1) / transactionLength
	err := process.RunParallel(ctx, transactionCount, bulkConcurrency, func(ctx context.Context, index int) error {
		var transaction etcdserverpb.TxnRequest
		for _, device := range devices[index*transactionLength : min(len(devices), (index+1)*transactionLength)] {
			put := &etcdserverpb.PutRequest{Key: []byte(device.Name()), Value: value}
			transaction.Success = append(transaction.Success, &etcdserverpb.RequestOp{Request: &etcdserverpb.RequestOp_RequestPut{RequestPut: put}})
		}
		_, err := clients[index%len(clients)].Txn(ctx, &transaction)
		return err
	})
	environment.RecordBulkLoad(len(devices), time.Since(startedAt))
	return err
}

// etcdWriter creates one key with each request.
type etcdWriter struct {
	ctx        context.Context
	clients    etcdClients
	lastNumber atomic.Int64

	mutex           sync.Mutex
	highestRevision int64
	acknowledged    []string
}

func (w *etcdWriter) putKey(random uint64) (verify func() error, err error) {
	key := fmt.Sprint(writtenKeyPrefix, w.lastNumber.Add(1))
	w.mutex.Lock()
	earlierRevision := w.highestRevision
	w.mutex.Unlock()
	response, err := w.clients.pickClient(random).Put(w.ctx, &etcdserverpb.PutRequest{Key: []byte(key), Value: []byte(key)})
	return func() error {
		w.mutex.Lock()
		defer w.mutex.Unlock()
		w.acknowledged, w.highestRevision = append(w.acknowledged, key), max(w.highestRevision, response.Header.Revision)
		if response.Header.Revision <= earlierRevision {
			return fmt.Errorf("put of %s: revision=%d, expected more than %d", key, response.Header.Revision, earlierRevision)
		}
		return nil
	}, err
}

// verifyKeys reads every acknowledged key back with linearizable reads.
func (w *etcdWriter) verifyKeys() error {
	stored := map[string]string{}
	request := &etcdserverpb.RangeRequest{Key: []byte(writtenKeyPrefix), RangeEnd: []byte(writtenKeyEnd), Limit: readBackPageLength}
	for more := true; more; {
		response, err := w.clients[0].Range(w.ctx, request)
		if err != nil {
			return fmt.Errorf("read the written keys: %w", err)
		}
		for _, pair := range response.Kvs {
			stored[string(pair.Key)], request.Key = string(pair.Value), append(pair.Key, 0)
		}
		more = response.More
	}
	for _, key := range w.acknowledged {
		if stored[key] != key {
			return fmt.Errorf("the acknowledged key %s has value=%q, expected the key", key, stored[key])
		}
	}
	return nil
}
