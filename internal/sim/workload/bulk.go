package workload

import (
	"context"
	"encoding/binary"
	"errors"
	"slices"
	"time"
)

// Bulk is a set of endless transfers. A transfer that fails is not repeated.
type Bulk struct{ transfers []*transfer }

// BulkResult describes the transfers over one interval.
type BulkResult struct {
	ReceivedBytes int64   `json:"received_bytes"`
	GoodputMbit   float64 `json:"goodput_mbit_per_second"`
	// FailedCount counts the transfers that have ended since they started.
	FailedCount int `json:"failed_streams"`
	// StarvedCount counts the open transfers that delivered nothing in the interval.
	StarvedCount int    `json:"starved_streams"`
	FirstError   string `json:"first_error,omitempty"`
}

// StartBulk runs one transfer for each of modes, which are ModeDownload or ModeUpload, until ctx ends. dial must reach s.
func (s *Server) StartBulk(ctx context.Context, dial DialFunc, modes []Mode) *Bulk {
	bulk := new(Bulk)
	for _, mode := range modes {
		started := new(transfer)
		bulk.transfers = append(bulk.transfers, started)
		go func() { started.recordFailure(s.runTransfer(ctx, dial, mode, started)) }()
	}
	return bulk
}

func (s *Server) runTransfer(ctx context.Context, dial DialFunc, mode Mode, record *transfer) error {
	conn, err := dial(ctx)
	if err != nil {
		return err
	}
	context.AfterFunc(ctx, func() { abortConnection(conn) })
	header := []byte{byte(mode)}
	if mode == ModeUpload {
		id := s.lastUploadID.Add(1)
		s.uploads.Store(id, record)
		header = binary.BigEndian.AppendUint32(header, id)
	}
	if _, err := conn.Write(header); err != nil {
		return err
	}
	if mode == ModeUpload {
		return SendPattern(conn)
	}
	record.receivePattern(conn)
	return *record.failure.Load()
}

// Measure observes the transfers for duration. It fails if any has received a wrong byte.
func (b *Bulk) Measure(ctx context.Context, duration time.Duration) (BulkResult, error) {
	startedAt := time.Now()
	initialBytes := make([]int64, len(b.transfers))
	for index, observed := range b.transfers {
		initialBytes[index] = observed.receivedBytes.Load()
	}
	select {
	case <-ctx.Done():
		return BulkResult{}, ctx.Err()
	case <-time.After(duration):
	}
	var result BulkResult
	var failures []error
	for index, observed := range b.transfers {
		receivedBytes := observed.receivedBytes.Load() - initialBytes[index]
		result.ReceivedBytes += receivedBytes
		if failure := observed.failure.Load(); failure != nil {
			failures = append(failures, *failure)
		} else if receivedBytes == 0 {
			result.StarvedCount++
		}
	}
	result.GoodputMbit = float64(8*result.ReceivedBytes) / time.Since(startedAt).Seconds() / 1e6
	result.FailedCount = len(failures)
	if len(failures) > 0 {
		result.FirstError = failures[0].Error()
	}
	return result, findCorruption(failures)
}

func findCorruption(failures []error) error {
	if index := slices.IndexFunc(failures, func(err error) bool { return errors.Is(err, ErrCorrupt) }); index >= 0 {
		return failures[index]
	}
	return nil
}
