package controllers

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"sync"

	"github.com/wirrin-logistics/holdfast/internal/auth/pki"
	"github.com/wirrin-logistics/holdfast/internal/ids"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

const (
	stateFormatVersion = 1
	stateFileName      = "router-state"
	// maxEarlierEpochs keeps a Hello within the size that controllers accept.
	maxEarlierEpochs = 8
)

// StateStore holds what a router remembers about its cluster. A router can start without it, and
// a stalled disk delays no caller. The lock that is given to SaveChanges guards every other method.
type StateStore struct {
	// path is empty if nothing is saved.
	path string
	// saveNow asks for a write without delay.
	saveNow chan struct{}
	// The messages inside state are immutable.
	state *wirev1.RouterState
	// exportCache returns state.Cache, which is set only during the encoding because it refers to live messages.
	exportCache func() *wirev1.SavedCache
	feedFile    *feedFile
}

// LoadStateStore reads the state in directory, which may be empty or absent. If
// directory is "", nothing is read or saved.
func LoadStateStore(directory string, credentials *pki.Credentials) (*StateStore, error) {
	saved := &wirev1.RouterState{FormatVersion: stateFormatVersion, ClusterId: credentials.ClusterID, RouterId: credentials.ID}
	store := &StateStore{saveNow: make(chan struct{}, 1), state: saved, feedFile: newFeedFile(credentials.ClusterID)}
	store.exportCache = func() *wirev1.SavedCache { return saved.Cache }
	if directory == "" {
		return store, nil
	}
	store.path = filepath.Join(directory, stateFileName)
	store.feedFile.path = filepath.Join(directory, feedFileName)
	switch err := readMessageFile(store.path, saved); {
	case errors.Is(err, fs.ErrNotExist):
		// The next write of the feed replaces its file, but only a loss would replace this one.
		return store, errors.Join(os.MkdirAll(directory, 0o700), os.RemoveAll(store.feedFile.path+lossFileSuffix))
	case err != nil:
		return nil, err
	case saved.FormatVersion != stateFormatVersion:
		return nil, fmt.Errorf("%s has format version %d, and this release reads version %d", store.path, saved.FormatVersion, stateFormatVersion)
	case isForeignState(saved, credentials):
		return nil, fmt.Errorf("%s belongs to router %d of cluster %s, and the credentials to router %d of cluster %s",
			store.path, saved.RouterId, saved.ClusterId, credentials.ID, credentials.ClusterID)
	}
	// Saved roots may predate an enrollment. Credentials of v0.4.1 have no index, but roots that lack their own are older.
	isOwnRoot := func(root []byte) bool { return pki.IdentifyRoot(root) == credentials.ReadRootID() }
	if config := saved.Config; config != nil && (config.Index < credentials.RootsIndex || !slices.ContainsFunc(config.Roots, isOwnRoot)) {
		config.Roots = credentials.Roots
	}
	// Without the state, which has the cluster epoch, a saved feed may be of any history.
	if err := store.feedFile.load(); err != nil {
		return nil, err
	}
	return store, nil
}

// SaveChanges writes the state in the background until ctx ends, and then once more. It holds lock only to encode it.
func (s *StateStore) SaveChanges(ctx context.Context, lock sync.Locker, logger *slog.Logger) {
	if s.path == "" {
		return
	}
	var feedSaver sync.WaitGroup
	defer feedSaver.Wait()
	feedSaver.Go(func() { s.feedFile.saveChanges(ctx, lock, logger) })
	feedSaver.Go(func() { s.feedFile.saveLosses(ctx, lock, logger) })
	for hasEnded := false; !hasEnded; {
		hasEnded = waitForSave(ctx, s.saveNow, saveInterval)
		lock.Lock()
		s.state.Cache = s.exportCache()
		content, _ := s.state.MarshalVT() // The generated encoder has no failure case.
		s.state.Cache = nil
		lock.Unlock()
		if err := writeMessageFile(s.path, content); err != nil {
			logger.Warn("router state is not saved", "error", err)
		}
	}
}

func (s *StateStore) requestSave() { signalSave(s.saveNow) }

// Config returns the current configuration, or nil. It must not be modified.
func (s *StateStore) Config() *wirev1.RouterConfig { return s.state.Config }

// ClusterEpoch returns the greatest epoch seen, or nil.
func (s *StateStore) ClusterEpoch() *wirev1.ClusterEpoch { return s.state.ClusterEpoch }

// Backlog returns the last argument of SetBacklog, also from an earlier start, or nil. It must not be modified.
func (s *StateStore) Backlog() *wirev1.CircuitReport { return s.state.Backlog }

// SetBacklog saves what the next start must report for the access log, and takes ownership of it.
func (s *StateStore) SetBacklog(backlog *wirev1.CircuitReport) {
	s.state.Backlog = backlog
	s.requestSave()
}

// EgressRefusals returns the last argument of SetEgressRefusals, also from an earlier start. It must not be modified.
func (s *StateStore) EgressRefusals() []*wirev1.SavedRefusal { return s.state.EgressRefusals }

// SetEgressRefusals saves the refusals that the replica does not explain yet, and takes ownership of them.
func (s *StateStore) SetEgressRefusals(refusals []*wirev1.SavedRefusal) {
	s.state.EgressRefusals = refusals
	s.requestSave()
}

// FindController returns a member of the current configuration, or nil.
func (s *StateStore) FindController(id ids.Controller) *wirev1.ControllerInfo {
	for _, member := range s.Config().GetControllers() {
		if ids.Controller(member.Id) == id {
			return member
		}
	}
	return nil
}

// AcceptConfig makes config the current one unless its index is lower. It adds the known addresses of the peers that its controller has not heard.
func (s *StateStore) AcceptConfig(config *wirev1.RouterConfig) (isCurrent bool) {
	isCurrent = config.Index >= s.state.Config.GetIndex()
	addresses := map[uint32]string{}
	for _, peer := range s.state.Config.GetPeers() {
		addresses[peer.Id] = peer.Address
	}
	for _, peer := range config.Peers {
		if peer.Dial && peer.Address == "" {
			peer.Address = addresses[peer.Id]
		}
	}
	if !isCurrent {
		s.addMissingAddresses(config)
	} else if !config.EqualVT(s.state.Config) {
		s.recordFormerAddresses(config)
		s.recordFormerIssuerKeys(config)
		s.state.Config = config
		s.requestSave()
	}
	return isCurrent
}

// addMissingAddresses saves the neighbors' addresses that only the controller of an older configuration knows.
func (s *StateStore) addMissingAddresses(older *wirev1.RouterConfig) {
	for _, known := range older.Peers {
		index := slices.IndexFunc(s.state.Config.Peers, func(peer *wirev1.LinkPeer) bool { return peer.Id == known.Id && peer.Dial && peer.Address == "" })
		if index >= 0 && known.Address != "" {
			s.state.Config = s.state.Config.CloneVT()
			s.state.Config.Peers[index].Address = known.Address
			s.requestSave()
		}
	}
}

// acceptClusterEpoch refuses an older or rival epoch, and adopts a newer one.
func (s *StateStore) acceptClusterEpoch(offered *wirev1.ClusterEpoch) (hasAdvanced bool, err error) {
	known := s.state.ClusterEpoch
	if offered.GetNumber() > known.GetNumber() {
		if earlier := s.state.EarlierEpochs; known != nil {
			s.state.EarlierEpochs = append(slices.Clip(earlier[max(0, len(earlier)+1-maxEarlierEpochs):]), known)
		}
		s.state.ClusterEpoch = offered
		s.requestSave()
		return true, nil
	}
	if known != nil && (offered.GetNumber() < known.Number || !bytes.Equal(offered.Id, known.Id)) {
		return false, fmt.Errorf("the controller is in cluster epoch %d (%x), and this router in %d (%x)",
			offered.GetNumber(), offered.GetId(), known.Number, known.Id)
	}
	return false, nil
}

// FindDiskCounter returns the greatest counter heard from a controller, or nil.
func (s *StateStore) FindDiskCounter(id ids.Controller) *wirev1.DiskCounter {
	for _, counter := range s.state.DiskCounters {
		if ids.Controller(counter.ControllerId) == id {
			return counter
		}
	}
	return nil
}

// recordDiskCounter keeps the counter that a controller sent, if it is its greatest.
func (s *StateStore) recordDiskCounter(sender ids.Controller, counter *wirev1.DiskCounter) {
	switch known := s.FindDiskCounter(sender); {
	case counter == nil || ids.Controller(counter.ControllerId) != sender:
	case known == nil:
		s.state.DiskCounters = append(s.state.DiskCounters, counter)
	case cmp.Or(cmp.Compare(counter.ClusterEpoch, known.ClusterEpoch), cmp.Compare(counter.RaftId, known.RaftId), cmp.Compare(counter.Counter, known.Counter)) > 0:
		s.state.DiskCounters[slices.Index(s.state.DiskCounters, known)] = counter
	}
}
