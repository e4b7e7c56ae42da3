package adminapi

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"slices"
	"sync"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/controller/store"
	"github.com/wirrin-logistics/holdfast/internal/system/atomicfile"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
)

const (
	lateWritesVersion = 1
	// lateWriteTimeout is how long a controller waits for a write of unknown outcome, in order to record its changes.
	lateWriteTimeout = 24 * time.Hour
)

// lateWrite is a write of unknown outcome. It is immutable.
type lateWrite struct {
	Tag       uint64 `json:"tag"`
	Actor     string `json:"actor"`
	RequestID string `json:"request_id"`
	// Summary is an encoded Transaction, with what describeChanges reads.
	Summary []byte `json:"summary"`
	// ExpiresAt is on the wall clock.
	ExpiresAt time.Time `json:"expires_at"`

	watch *store.RequestWatch
}

type lateWritesFile struct {
	Version int          `json:"version"`
	Writes  []*lateWrite `json:"writes"`
}

// LateWrites keeps the writes of unknown outcome across a restart, so that each gets an event if it applies.
type LateWrites struct {
	path    string
	changed chan struct{}

	// mutex is a leaf.
	mutex   sync.Mutex
	pending []*lateWrite
}

// LoadLateWrites watches the writes that are saved at path. It must precede the replay of the log
// into configuration. After an error, the result is usable and empty.
func LoadLateWrites(path string, configuration *store.Store) (*LateWrites, error) {
	writes := &LateWrites{path: path, changed: make(chan struct{}, 1)}
	content, err := atomicfile.Read(path)
	if errors.Is(err, fs.ErrNotExist) {
		return writes, nil
	}
	var saved lateWritesFile
	if err := cmp.Or(err, json.Unmarshal(content, &saved)); err != nil {
		return writes, fmt.Errorf("read %s: %w", path, err)
	}
	if saved.Version != lateWritesVersion {
		return writes, fmt.Errorf("%s has format version %d, and this release reads version %d", path, saved.Version, lateWritesVersion)
	}
	writes.pending = slices.DeleteFunc(saved.Writes, func(write *lateWrite) bool { return write == nil })
	for _, write := range writes.pending {
		write.watch = configuration.WatchRequest(write.Tag, maxAuditedTargets)
	}
	return writes, nil
}

func (w *LateWrites) add(watch *store.RequestWatch, actor, requestID string, summary *apiv1.Transaction) *lateWrite {
	encoded, _ := summary.MarshalVT() // Its types have no failure case.
	write := &lateWrite{Tag: watch.Tag(), Actor: actor, RequestID: requestID, Summary: encoded, ExpiresAt: time.Now().Add(lateWriteTimeout), watch: watch}
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.pending = append(w.pending, write)
	w.requestSave()
	return write
}

func (w *LateWrites) remove(write *lateWrite) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.pending = slices.DeleteFunc(w.pending, func(other *lateWrite) bool { return other == write })
	w.requestSave()
}

func (w *LateWrites) requestSave() {
	select {
	case w.changed <- struct{}{}:
	default:
	}
}

func (w *LateWrites) listPending() []*lateWrite {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return slices.Clone(w.pending)
}

// SaveChanges writes the file after each change until ctx ends. No request waits for it, because a stalled disk is one cause of OUTCOME_UNKNOWN.
func (w *LateWrites) SaveChanges(ctx context.Context, logger *slog.Logger) {
	for isDirty, hasEnded := false, false; !hasEnded; {
		select {
		case <-w.changed:
			isDirty = true
		case <-ctx.Done():
			isDirty, hasEnded = isDirty || len(w.changed) > 0, true
		}
		if !isDirty {
			continue
		}
		content, err := json.Marshal(lateWritesFile{Version: lateWritesVersion, Writes: w.listPending()})
		err = cmp.Or(err, atomicfile.Write(w.path, content, atomicfile.Private))
		if isDirty = err != nil; isDirty {
			logger.Warn("the writes of unknown outcome are not saved", "error", err)
		}
	}
}

// ResumeLateWrites waits for the writes that LoadLateWrites has found. It must precede the first request.
func (s *Server) ResumeLateWrites() {
	for _, write := range s.LateWrites.listPending() {
		go s.recordLateWrite(write)
	}
}

func (s *Server) recordLateWrite(write *lateWrite) {
	defer write.watch.Stop()
	select {
	case applied := <-write.watch.Applied():
		summary := &apiv1.Transaction{}
		if len(applied.Result.Changes) > 0 && summary.UnmarshalVT(write.Summary) == nil {
			event := buildWriteEvent(write.Actor, write.RequestID, summary, applied)
			event.Detail += ": applied after OUTCOME_UNKNOWN"
			s.Audit.Record(event, nil)
		}
	case <-s.Node.Done():
		return
	// A write that expired while the controller was stopped may apply in the replay.
	case <-time.After(max(time.Until(write.ExpiresAt), time.Minute)):
	}
	s.LateWrites.remove(write)
}
