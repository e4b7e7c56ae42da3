package audit

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/controller/accesslog"
	"github.com/wirrin-logistics/holdfast/internal/controller/store"
	"github.com/wirrin-logistics/holdfast/internal/system/atomicfile"
	"github.com/wirrin-logistics/holdfast/internal/wire/protocol"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
)

const (
	namesFormatVersion = 1
	// A router that reaches no controller may report a circuit long after its identity was deleted.
	nameRetention = 30 * 24 * time.Hour
	maxNameCount  = 1 << 19
	// nameCheckInterval is less than an object takes to be created, used and deleted.
	nameCheckInterval = 50 * time.Millisecond
	nameSaveInterval  = time.Second
)

type objectID struct {
	Kind apiv1.Kind `json:"kind"`
	ID   uint32     `json:"id"`
}

type deletedObject struct {
	objectID
	Name        string `json:"name"`
	DeletedAtMs int64  `json:"deleted_at_ms"`
}

type namesFile struct {
	Version int             `json:"version"`
	Deleted []deletedObject `json:"deleted"`
}

// deletedNames remembers the names of deleted identities, services and routers, which routers report by ID.
type deletedNames struct {
	// mutex is a leaf. It guards the fields below.
	mutex sync.Mutex
	// observed is the newest snapshot whose deletions are recorded, or nil.
	observed *store.Snapshot
	// deleted is oldest first. Its elements are never overwritten.
	deleted []deletedObject
	byID    map[objectID]string
	isDirty bool
}

// observe requires mutex.
func (n *deletedNames) observe(snapshot *store.Snapshot, nowMs int64) {
	if n.observed != nil && snapshot.Index() <= n.observed.Index() {
		return
	}
	snapshot.VisitDeleted(cmp.Or(n.observed, snapshot), func(kind apiv1.Kind, id uint32, name string) {
		n.add(deletedObject{objectID{kind, id}, name, nowMs})
		n.isDirty = true
	})
	n.observed = snapshot
}

// add requires mutex.
func (n *deletedNames) add(object deletedObject) {
	if n.byID == nil {
		n.byID = map[objectID]string{}
	}
	n.deleted = append(n.deleted, object)
	n.byID[object.objectID] = object.Name
	for len(n.deleted) > maxNameCount || object.DeletedAtMs-n.deleted[0].DeletedAtMs > nameRetention.Milliseconds() {
		delete(n.byID, n.deleted[0].objectID)
		n.deleted = n.deleted[1:]
	}
}

// FindName returns the name of an identity, a service or a router, also after its deletion. It is #ID if unknown, and "" for ID 0.
func (l *Log) FindName(snapshot *store.Snapshot, kind apiv1.Kind, id uint32) string {
	if name := snapshot.FindName(kind, id); name != "" || id == 0 {
		return name
	}
	nowMs := l.ReadTimeMs()
	l.names.mutex.Lock()
	defer l.names.mutex.Unlock()
	l.names.observe(snapshot, nowMs)
	return cmp.Or(l.names.byID[objectID{kind, id}], fmt.Sprintf("#%d", id))
}

// FindMatchingName is FindName, but returns "" if the object is unknown, or if nameHash is neither 0 nor the hash of its name.
func (l *Log) FindMatchingName(snapshot *store.Snapshot, kind apiv1.Kind, id, nameHash uint32) string {
	if name := l.FindName(snapshot, kind, id); !strings.HasPrefix(name, "#") && (nameHash == 0 || nameHash == protocol.HashName(name)) {
		return name
	}
	return ""
}

// resolveName returns stored unless that is unresolved. It then returns the name if the controller has
// learned it since, as an object of one of kinds. Otherwise it returns #ID, and the hash of the name.
func (l *Log) resolveName(stored string, kinds ...apiv1.Kind) (name string, unresolvedHash uint32) {
	id, nameHash, isUnresolved := accesslog.ParseUnresolved(stored)
	if !isUnresolved {
		return stored, 0
	}
	l.names.mutex.Lock()
	snapshot := l.names.observed
	l.names.mutex.Unlock()
	if snapshot != nil {
		for _, kind := range kinds {
			if name := l.FindMatchingName(snapshot, kind, id, nameHash); name != "" {
				return name, 0
			}
		}
	}
	return fmt.Sprintf("#%d", id), nameHash
}

// LoadNames reads the file that FollowDeletions writes, if it exists, and takes snapshot as the state so far.
func (l *Log) LoadNames(path string, snapshot *store.Snapshot) error {
	l.names.mutex.Lock()
	defer l.names.mutex.Unlock()
	l.names.observed = snapshot
	content, err := atomicfile.Read(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	var saved namesFile
	if err := cmp.Or(err, json.Unmarshal(content, &saved)); err != nil {
		return fmt.Errorf("read %s: %w", path, err)
	}
	if saved.Version != namesFormatVersion {
		return fmt.Errorf("%s has format version %d, and this release reads version %d", path, saved.Version, namesFormatVersion)
	}
	for _, object := range saved.Deleted {
		l.names.add(object)
	}
	return nil
}

// FollowDeletions records the names that leave configuration, and saves them at path, until ctx ends.
func (l *Log) FollowDeletions(ctx context.Context, configuration *store.Store, path string, logger *slog.Logger) {
	var saveAt time.Time
	isFailing := false
	for hasEnded := false; !hasEnded; {
		hasEnded = ctx.Err() != nil
		changed, nowMs := configuration.Changed(), l.ReadTimeMs()
		l.names.mutex.Lock()
		l.names.observe(configuration.Current(), nowMs)
		isDirty := l.names.isDirty
		l.names.mutex.Unlock()
		if isDirty && (hasEnded || time.Now().After(saveAt)) {
			err := l.names.save(path)
			if err != nil && !isFailing {
				logger.Warn("the names of deleted objects are not saved", "error", err)
			}
			isFailing = err != nil
			saveAt = time.Now().Add(nameSaveInterval)
		}
		if !isDirty {
			select {
			case <-changed:
			case <-ctx.Done():
			}
		}
		if ctx.Err() == nil {
			time.Sleep(nameCheckInterval)
		}
	}
}

func (n *deletedNames) save(path string) error {
	n.mutex.Lock()
	saved := namesFile{Version: namesFormatVersion, Deleted: slices.Clip(n.deleted)}
	n.isDirty = false
	n.mutex.Unlock()
	content, err := json.Marshal(saved)
	if err = cmp.Or(err, atomicfile.Write(path, content, atomicfile.Private)); err != nil {
		n.mutex.Lock()
		defer n.mutex.Unlock()
		n.isDirty = true
	}
	return err
}
