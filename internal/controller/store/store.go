// Package store is the deterministic state machine that holds the configuration.
// It publishes immutable snapshots, so readers never wait for the log.
package store

import (
	"cmp"
	"fmt"
	"io"
	"math"
	"sync/atomic"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/container/persistent"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

// commandFormat is the first byte of each command and each result.
const commandFormat = 1

// Store has a private working state and a published Snapshot. Current and Changed
// are safe for concurrent use. The other methods belong to the goroutine that
// applies the log.
type Store struct {
	// observeWrite may be nil.
	observeWrite func(AppliedWrite)

	current atomic.Pointer[publication]
	working *Snapshot
	// unsharedOwner owns nodes that only working refers to. It is replaced
	// whenever working is handed to another goroutine.
	unsharedOwner persistent.Owner
	// controllers caches the result of Controllers.
	controllers []*wirev1.ControllerInfo
}

type publication struct {
	snapshot *Snapshot
	replaced chan struct{}
}

// New returns a Store with no objects.
func New() *Store {
	store := &Store{working: Empty(), unsharedOwner: persistent.NewOwner()}
	store.current.Store(&publication{store.working, make(chan struct{})})
	return store
}

// Current returns the published snapshot.
func (s *Store) Current() *Snapshot { return s.current.Load().snapshot }

// Changed returns a channel that is closed by the next Publish. Call it before
// Current, so that no change is missed.
func (s *Store) Changed() <-chan struct{} { return s.current.Load().replaced }

// Apply executes a command on the working state and returns the input of
// DecodeResult. On error nothing changes. An *apierror.Error is a deterministic
// refusal. Any other error means that this version cannot decode the command.
func (s *Store) Apply(index uint64, clusterTime time.Time, command []byte) ([]byte, error) {
	transaction, err := DecodeCommand(command)
	if err != nil {
		return nil, err
	}
	transaction.TimeMs = clusterTime.UnixMilli()
	owner := s.unsharedOwner
	if !s.working.canApplyInPlace(transaction) {
		owner = persistent.NewOwner()
	}
	finished, err := s.working.runTransaction(owner, index, transaction, transaction.Revision)
	if err != nil {
		return nil, err
	}
	if s.working = finished.Snapshot; s.working.Version(apiv1.Kind_KIND_CONTROLLER) == index {
		s.controllers = nil
	}
	finished.result.GuardCount = transaction.GuardCount
	s.reportWrite(finished)
	return encodeMessage(finished.result), nil
}

// PreviewChanges returns the changes that Apply would make with the same arguments, or its error.
func (s *Store) PreviewChanges(index uint64, clusterTime time.Time, command []byte) ([]*apiv1.Change, error) {
	transaction, err := DecodeCommand(command)
	if err != nil {
		return nil, err
	}
	transaction.TimeMs = clusterTime.UnixMilli()
	finished, err := s.shareWorking().runTransaction(persistent.NewOwner(), index, transaction, transaction.Revision)
	if err != nil {
		return nil, err
	}
	return finished.listChanges(math.MaxInt), nil
}

// shareWorking returns the working state, which no later command modifies.
func (s *Store) shareWorking() *Snapshot {
	s.unsharedOwner = persistent.NewOwner()
	return s.working
}

// Publish makes the working state the current snapshot, at index.
func (s *Store) Publish(index uint64) {
	publishedIndex := s.Current().index
	startsEpoch := index>>epochShift > publishedIndex>>epochShift
	if s.working.index != index || startsEpoch {
		s.working = s.working.advance(index)
	}
	if startsEpoch {
		s.working.history.commonIndex = publishedIndex
	}
	close(s.current.Swap(&publication{s.shareWorking(), make(chan struct{})}).replaced)
}

// Capture returns a function that streams the working state as of this call.
// The function may run on any goroutine.
func (s *Store) Capture() func(io.Writer) error {
	captured := s.shareWorking()
	return func(writer io.Writer) error {
		_, err := captured.WriteTo(writer)
		return err
	}
}

// Restore replaces the working state with a stream from Capture. On error nothing changes.
func (s *Store) Restore(reader io.Reader) error {
	snapshot, err := ReadSnapshot(reader)
	if err == nil {
		snapshot.presentedNames = s.working.presentedNames
		s.working, s.controllers = snapshot, nil
	}
	return err
}

// Controllers returns the desired members in the working state, in order of ID.
func (s *Store) Controllers() []*wirev1.ControllerInfo {
	if s.controllers == nil {
		s.controllers = s.working.ControllerInfos()
	}
	return s.controllers
}

// ControllerInfos returns the wire form of the controllers, in order of ID.
func (s *Snapshot) ControllerInfos() (infos []*wirev1.ControllerInfo) {
	for controller := range s.controllers.rows.All() {
		infos = append(infos, &wirev1.ControllerInfo{
			Id: controller.Id, Name: controller.Name, Region: controller.Region, Address: controller.Address,
			NodeKey: controller.NodeKey, ExchangeKey: controller.ExchangeKey, IssuerKey: controller.IssuerKey,
		})
	}
	return infos
}

// EncodeCommand validates what it can without state and returns the input of Apply.
func EncodeCommand(transaction *apiv1.Transaction) ([]byte, error) {
	if err := cmp.Or(Validate(transaction), validateProviders(transaction), validateAddressSyntax(transaction.Puts)); err != nil {
		return nil, err
	}
	return EncodeValidCommand(transaction), nil
}

// EncodeValidCommand is EncodeCommand for a transaction that it has accepted before PrepareTransaction.
func EncodeValidCommand(transaction *apiv1.Transaction) []byte {
	// Concatenated messages merge, so this sets the revision without modifying transaction.
	revision := &apiv1.Transaction{Revision: max(MinRevision, transaction.Revision)}
	command := append(make([]byte, 0, 1+transaction.SizeVT()+revision.SizeVT()), commandFormat)
	return appendMessage(appendMessage(command, transaction, transaction.SizeVT()), revision, revision.SizeVT())
}

// DecodeCommand refuses a command that this release cannot apply.
func DecodeCommand(command []byte) (*apiv1.Transaction, error) {
	transaction := &apiv1.Transaction{}
	if err := decodeMessage(command, transaction); err != nil {
		return nil, err
	}
	if transaction.Revision > MaxRevision {
		return nil, fmt.Errorf("the command has revision=%d, expected at most %d", transaction.Revision, MaxRevision)
	}
	return transaction, nil
}

// DecodeResult decodes the output of Apply.
func DecodeResult(encoded []byte) (*apiv1.TransactionResult, error) {
	result := &apiv1.TransactionResult{}
	if err := decodeMessage(encoded, result); err != nil {
		return nil, err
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
