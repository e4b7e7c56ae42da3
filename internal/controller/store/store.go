// Package store is the deterministic state machine that holds the configuration.
// It publishes immutable snapshots, so readers never wait for the log.
package store

import (
	"fmt"
	"io"
	"sync/atomic"

	"github.com/wirrin-logistics/holdfast/internal/apierror"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
)

// commandFormat is the first byte of each command and each result.
const commandFormat = 1

// Store holds the current Snapshot. Apply and Restore must not run concurrently.
// The other methods may run at any time.
type Store struct {
	current atomic.Pointer[publication]
}

type publication struct {
	snapshot *Snapshot
	replaced chan struct{}
}

// New returns a Store with no objects.
func New() *Store {
	store := &Store{}
	store.publish(Empty())
	return store
}

// Current returns the latest snapshot.
func (s *Store) Current() *Snapshot { return s.current.Load().snapshot }

// Changed returns a channel that is closed when the current snapshot is
// replaced. Call it before Current, so that no change is missed.
func (s *Store) Changed() <-chan struct{} { return s.current.Load().replaced }

func (s *Store) publish(snapshot *Snapshot) {
	if previous := s.current.Swap(&publication{snapshot, make(chan struct{})}); previous != nil {
		close(previous.replaced)
	}
}

// Apply executes the command at a log index and returns the input of DecodeResult.
// An empty or refused command only advances the index.
func (s *Store) Apply(index uint64, command []byte) []byte {
	next, result := s.Current().ApplyCommand(index, command)
	s.publish(next)
	return result
}

// Snapshot returns the current state, which may be written while Apply continues.
func (s *Store) Snapshot() io.WriterTo { return s.Current() }

// Restore replaces the state with a stream from Snapshot. On error nothing changes.
func (s *Store) Restore(reader io.Reader) error {
	snapshot, err := ReadSnapshot(reader)
	if err == nil {
		s.publish(snapshot)
	}
	return err
}

// ApplyCommand is Store.Apply without publication.
func (s *Snapshot) ApplyCommand(index uint64, command []byte) (next *Snapshot, encodedResult []byte) {
	if len(command) == 0 {
		return s.advance(index), nil
	}
	var result *apiv1.TransactionResult
	transaction := &apiv1.Transaction{}
	err := decodeMessage(command, transaction)
	if err == nil {
		next, result, err = s.Apply(index, transaction)
	}
	if err != nil {
		next, result = s.advance(index), &apiv1.TransactionResult{Error: apierror.ToProto(err)}
		result.Error.Index = index
	}
	return next, encodeMessage(result)
}

// EncodeCommand validates what it can without state and returns the input of Apply.
func EncodeCommand(transaction *apiv1.Transaction) ([]byte, error) {
	if err := Validate(transaction); err != nil {
		return nil, err
	}
	return encodeMessage(transaction), nil
}

// DecodeResult returns the result of a command, or the *apierror.Error that refused it.
func DecodeResult(encoded []byte) (*apiv1.TransactionResult, error) {
	result := &apiv1.TransactionResult{}
	if err := decodeMessage(encoded, result); err != nil {
		return nil, err
	}
	if result.Error != nil {
		return nil, apierror.FromProto(result.Error)
	}
	return result, nil
}

type message interface {
	SizeVT() int
	MarshalToSizedBufferVT([]byte) (int, error)
	UnmarshalVT([]byte) error
}

// appendMessage appends the protobuf encoding of value, which has size bytes.
func appendMessage(buffer []byte, value message, size int) []byte {
	buffer = append(buffer, make([]byte, size)...)
	_, _ = value.MarshalToSizedBufferVT(buffer[len(buffer)-size:]) // The generated encoder has no failure case.
	return buffer
}

func encodeMessage(value message) []byte {
	return appendMessage([]byte{commandFormat}, value, value.SizeVT())
}

func decodeMessage(encoded []byte, value message) error {
	if len(encoded) == 0 || encoded[0] != commandFormat {
		return fmt.Errorf("decode %T: first byte is not format version %d", value, commandFormat)
	}
	if err := value.UnmarshalVT(encoded[1:]); err != nil {
		return fmt.Errorf("decode %T: %w", value, err)
	}
	return nil
}
