package apiclient

import (
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"slices"
	"sync"
	"time"

	"github.com/gofrs/flock"

	"github.com/wirrin-logistics/holdfast/internal/system/atomicfile"
)

const (
	stateVersion = 1
	// stateCopySuffix names a second file with the same content, which replaces a damaged one.
	stateCopySuffix = ".copy"
	// maxUnknownRequests bounds stateRecord.UnknownRequests. The oldest are dropped.
	maxUnknownRequests = 10_000
	// maxSettledRequests bounds stateRecord.SettledRequests. The oldest are dropped.
	maxSettledRequests = 16
)

type stateRecord struct {
	Version   int    `json:"version"`
	ClusterID string `json:"cluster_id"`
	// Index never decreases.
	Index uint64 `json:"index"`
	// IsIndexLost says that a greater index may have been seen before the file and its copy were damaged.
	IsIndexLost bool `json:"is_index_lost,omitempty"`
	// UnknownRequests lists the request IDs whose outcome is unknown, oldest first.
	UnknownRequests []string `json:"unknown_requests,omitempty"`
	// UnknownSinceMs holds this machine's wall clock when each of them was first sent. v0.2.0 wrote none.
	UnknownSinceMs map[string]int64 `json:"unknown_since_ms,omitempty"`
	// UnknownSenderIDs holds the identity that sent each of them, because another may replace it in the identity file. v0.4.0 wrote none.
	UnknownSenderIDs map[string]uint32 `json:"unknown_sender_ids,omitempty"`
	// UnknownFileAliases holds, by file name, the aliases that each of them, and each of SettledRequests, has in place of its files.
	UnknownFileAliases map[string]map[string]string `json:"unknown_file_aliases,omitempty"`
	// SettledRequests lists the request IDs whose outcome is known and may contain an alias, oldest first.
	SettledRequests []string `json:"settled_requests,omitempty"`
	// Checksum detects damage that leaves valid JSON. v0.4.0 wrote none.
	Checksum uint32 `json:"checksum,omitempty"`
}

func (r *stateRecord) computeChecksum() uint32 {
	covered := *r
	covered.Checksum = 0
	content, _ := json.Marshal(covered) // Its types have no failure case.
	return crc32.ChecksumIEEE(content)
}

func (r *stateRecord) hasValidChecksum() bool {
	return r.Checksum == 0 || r.Version != stateVersion || r.Checksum == r.computeChecksum()
}

// state is what a client remembers. With a path, the processes that use one
// identity file share it.
type state struct {
	// path is empty if identityFile is.
	path, identityFile string
	// identityID is that of the client's credentials.
	identityID uint32
	// loadError says why the file was ignored at the start, if it was.
	loadError error

	// mutex is taken before the file lock.
	mutex     sync.Mutex
	record    stateRecord
	saveError error
}

var errDamagedState = errors.New("the file is damaged and is replaced at the next update")

// loadState starts with an empty record if the file and its copy are unusable, because the
// commands for an outage must run without it.
func loadState(identityFile, clusterID string) *state {
	s := &state{identityFile: identityFile, record: stateRecord{Version: stateVersion, ClusterID: clusterID}}
	if identityFile == "" {
		return s
	}
	s.path = identityFile + ".state"
	var err error
	if s.record, err = s.readState(); err != nil && s.record.Index != 0 {
		s.loadError = fmt.Errorf("%w; continued with its copy", err)
	} else if err != nil {
		s.loadError = fmt.Errorf("%w; continued without the last index seen and the request IDs of unknown outcome", err)
	}
	return s
}

// LoadIndex returns the highest log index that the users of identityFile have
// seen, starting with that of its enrollment. It is 0 without a readable state file.
// isLost says that damage to the file and its copy may have lost a greater one.
func LoadIndex(identityFile, clusterID string) (index uint64, isLost bool) {
	record := loadState(identityFile, clusterID).record
	return record.Index, record.IsIndexLost
}

// readState is readFile, except that errDamagedState comes with the record of the copy.
func (s *state) readState() (stateRecord, error) {
	record, err := s.readFile(s.path)
	if errors.Is(err, errDamagedState) {
		record, _ = s.readFile(s.path + stateCopySuffix)
		record.IsIndexLost = record.IsIndexLost || record.Index == 0
	}
	return record, err
}

// readFile returns an empty record if the file is absent or is for another cluster.
func (s *state) readFile(path string) (stateRecord, error) {
	empty := stateRecord{Version: stateVersion, ClusterID: s.record.ClusterID}
	content, err := atomicfile.ReadCompanion(path)
	if errors.Is(err, fs.ErrNotExist) {
		return empty, nil
	}
	var record stateRecord
	if err == nil && (json.Unmarshal(content, &record) != nil || record.Version == 0 || !record.hasValidChecksum()) {
		err = errDamagedState
	}
	switch {
	case err != nil:
		return empty, fmt.Errorf("read client state %s: %w", path, err)
	case record.Version != stateVersion:
		return empty, fmt.Errorf("client state %s has version=%d, expected %d", path, record.Version, stateVersion)
	case record.ClusterID != empty.ClusterID:
		return empty, nil
	}
	return record, nil
}

// applyChange runs change on the record in memory, then on the one in the file.
// A failure to save must not hide a request's result, so Client.Close reports it.
func (s *state) applyChange(change func(*stateRecord) (changed bool)) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if change(&s.record) && s.path != "" {
		s.saveError = s.changeFile(change)
	}
}

func (s *state) changeFile(change func(*stateRecord) bool) error {
	lockPath := s.path + ".lock"
	if err := atomicfile.CreateCompanion(lockPath, s.identityFile); err != nil {
		return fmt.Errorf("lock client state: %w", err)
	}
	lock := flock.New(lockPath)
	if err := lock.Lock(); err != nil {
		return fmt.Errorf("lock client state: %w", err)
	}
	defer func() { _ = lock.Unlock() }()
	record, err := s.readState()
	if errors.Is(err, errDamagedState) {
		if change(&record); record.Index < s.record.Index || len(record.UnknownRequests) < len(s.record.UnknownRequests) {
			index := max(record.Index, s.record.Index)
			record = s.record
			record.Index = index
		}
	} else if err != nil || !change(&record) {
		return err
	}
	record.Checksum = record.computeChecksum()
	content, err := json.Marshal(record)
	if err != nil {
		return err
	}
	return errors.Join(atomicfile.WriteCompanion(s.path, s.identityFile, content), atomicfile.WriteCompanion(s.path+stateCopySuffix, s.identityFile, content))
}

func (s *state) readIndex() uint64 {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.record.Index
}

func (s *state) raiseIndex(index uint64) {
	s.applyChange(func(record *stateRecord) bool {
		changed := index > record.Index
		record.Index = max(record.Index, index)
		return changed
	})
}

// checkIndex refuses a read whose index might be less than one already seen.
func (s *state) checkIndex() error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if !s.record.IsIndexLost {
		return nil
	}
	return fmt.Errorf("client state %s was damaged, and the highest index seen is lost: repeat the command when the cluster has quorum, "+
		"or delete the file to accept an older index", s.path)
}

// restoreIndex takes the index of a linearizable read, which is at least any that was seen before.
func (s *state) restoreIndex(index uint64) {
	s.applyChange(func(record *stateRecord) bool {
		changed := record.IsIndexLost
		if changed {
			record.Index, record.IsIndexLost = max(record.Index, index), false
		}
		return changed
	})
}

func (s *state) isUnknown(requestID string) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return slices.Contains(s.record.UnknownRequests, requestID)
}

// measureUnknownAge returns the time since this identity first sent a request of unknown outcome, or nil.
func (s *state) measureUnknownAge(requestID string) (ageMs *int64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if senderID, found := s.record.UnknownSenderIDs[requestID]; found && senderID != s.identityID {
		return nil
	}
	if sentMs, found := s.record.UnknownSinceMs[requestID]; found {
		return new(time.Now().UnixMilli() - sentMs)
	}
	return nil
}

// addUnknown records requestID unless it is recorded. sentAt is the zero Time if this client did not send the request.
func (s *state) addUnknown(requestID string, sentAt time.Time) {
	s.applyChange(func(record *stateRecord) bool {
		if slices.Contains(record.UnknownRequests, requestID) {
			return false
		}
		if len(record.UnknownRequests) >= maxUnknownRequests {
			record.removeUnknown(record.UnknownRequests[0])
		}
		record.UnknownRequests = append(record.UnknownRequests, requestID)
		if !sentAt.IsZero() {
			if record.UnknownSinceMs == nil {
				record.UnknownSinceMs = make(map[string]int64)
			}
			record.UnknownSinceMs[requestID] = sentAt.UnixMilli()
			if record.UnknownSenderIDs == nil {
				record.UnknownSenderIDs = make(map[string]uint32)
			}
			record.UnknownSenderIDs[requestID] = s.identityID
		}
		return true
	})
}

func (s *state) removeUnknown(requestID string) {
	s.applyChange(func(record *stateRecord) bool { return record.removeUnknown(requestID) })
}

func (r *stateRecord) removeUnknown(requestID string) (changed bool) {
	index := slices.Index(r.UnknownRequests, requestID)
	if index < 0 {
		return false
	}
	r.UnknownRequests = slices.Delete(r.UnknownRequests, index, index+1)
	delete(r.UnknownSinceMs, requestID)
	delete(r.UnknownSenderIDs, requestID)
	if len(r.UnknownFileAliases[requestID]) > 0 {
		r.addSettled(requestID)
	}
	return true
}

// addSettled keeps the aliases of requestID until maxSettledRequests later ones are settled.
func (r *stateRecord) addSettled(requestID string) {
	if slices.Contains(r.SettledRequests, requestID) {
		return
	}
	if r.SettledRequests = append(r.SettledRequests, requestID); len(r.SettledRequests) > maxSettledRequests {
		if oldest := r.SettledRequests[0]; !slices.Contains(r.UnknownRequests, oldest) {
			delete(r.UnknownFileAliases, oldest)
		}
		r.SettledRequests = r.SettledRequests[1:]
	}
}
