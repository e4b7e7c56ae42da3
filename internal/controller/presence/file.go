package presence

import (
	"bytes"
	"cmp"
	"context"
	"encoding/gob"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"log/slog"
	"maps"
	"time"
	"unique"

	"github.com/klauspost/compress/zstd"

	"github.com/wirrin-logistics/holdfast/internal/auth/pki"
	"github.com/wirrin-logistics/holdfast/internal/controller/store"
	"github.com/wirrin-logistics/holdfast/internal/ids"
	"github.com/wirrin-logistics/holdfast/internal/system/atomicfile"
)

const (
	formatVersion = 1
	// The time between saves is saveCostFactor times the duration of the last one, pauses included, within these bounds.
	minSaveInterval = 10 * time.Second
	maxSaveInterval = 5 * time.Minute
	saveCostFactor  = 250
	// pageLength is the number of attachments that a save copies under one hold of the mutex.
	pageLength = 1024
	// pagePause is about three times the work of a page.
	pagePause = 5 * time.Millisecond
)

// fileHeader is the first value of a gob stream in one zstd frame. Slices of savedAttachment follow.
type fileHeader struct {
	Version     int
	ClusterID   string
	StartedAtMs int64
	// RouterSeenMs holds when each router was last heard.
	RouterSeenMs          map[ids.Router]int64
	CertificateExpiriesMs map[Holder]int64
	PresentedRoots        map[Holder]PresentedRoot
	// LastHosts is all that shows that an addressable service has had a host, because its binds get no record.
	LastHosts map[ids.Service]Host
}

type savedAttachment struct {
	Identity                                ids.Identity
	Router                                  ids.Router
	KeyPrefix                               uint64
	SourceAddress, Version                  string
	SessionExpiryMs, LastSeenMs, ObservedMs int64
	IsHeld                                  bool
	CertificateExpiryMs                     int64
	RootID                                  pki.RootID
}

// File keeps a Table across restarts. Its loss costs only the last-seen times of devices that are offline, and the last hosts of addressable services.
type File struct {
	Path      string
	ClusterID string
	Logger    *slog.Logger
}

// Load must precede every report. It logs a file that it cannot read.
func (t *Table) Load(file File) {
	content, err := atomicfile.Read(file.Path)
	if err == nil {
		err = t.decode(content, file.ClusterID)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		file.Logger.Warn("cannot read when devices were last seen", "path", file.Path, "error", err)
	}
}

func (t *Table) decode(content []byte, clusterID string) error {
	// The checksum is at the end, so nothing is applied before all is decompressed.
	decompressor, _ := zstd.NewReader(nil, zstd.WithDecoderConcurrency(1))
	defer decompressor.Close()
	content, err := decompressor.DecodeAll(content, nil)
	if err != nil {
		return err
	}
	decoder := gob.NewDecoder(bytes.NewReader(content))
	var header fileHeader
	if err := decoder.Decode(&header); err != nil {
		return err
	}
	if header.Version != formatVersion || header.ClusterID != clusterID {
		return fmt.Errorf("the file has version=%d cluster_id=%q, expected version=%d cluster_id=%q", header.Version, header.ClusterID, formatVersion, clusterID)
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.startedAtMs = header.StartedAtMs
	maps.Copy(t.certificateExpiriesMs, header.CertificateExpiriesMs)
	maps.Copy(t.presentedRoots, header.PresentedRoots)
	maps.Copy(t.lastHosts, header.LastHosts)
	for router, seenMs := range header.RouterSeenMs {
		t.feeds[router] = &feed{router: router, endedAtMs: seenMs}
	}
	for {
		var page []savedAttachment
		if err := decoder.Decode(&page); errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
		for _, saved := range page {
			if t.feeds[saved.Router] == nil {
				t.feeds[saved.Router] = &feed{router: saved.Router, endedAtMs: saved.ObservedMs}
			}
			t.putAttachment(saved.Identity, saved.ObservedMs, saved.SourceAddress, attachment{
				feed: t.feeds[saved.Router], keyPrefix: saved.KeyPrefix, isOnline: saved.IsHeld, reportedAtMs: saved.ObservedMs, rootID: saved.RootID,
				version: unique.Make(saved.Version), sessionExpiryMs: saved.SessionExpiryMs, lastSeenMs: saved.LastSeenMs, certificateExpiryMs: saved.CertificateExpiryMs,
			})
		}
	}
}

// Run saves the table after changes, and once more when ctx ends. It first removes what the result of readSnapshot has deleted.
func (t *Table) Run(ctx context.Context, file File, readSnapshot func() *store.Snapshot) {
	var prunedIndex uint64
	interval := minSaveInterval
	for hasEnded := false; !hasEnded; {
		select {
		case <-time.After(interval):
		case <-ctx.Done():
			hasEnded = true
		}
		t.deleteExpired()
		startedAt := time.Now()
		if snapshot := readSnapshot(); snapshot.Index() != prunedIndex {
			t.pruneDeleted(snapshot)
			prunedIndex = snapshot.Index()
		}
		if err := t.save(ctx, file); err != nil {
			file.Logger.Warn("cannot save when devices were last seen", "path", file.Path, "error", err)
			t.isChanged.Store(true)
			interval = maxSaveInterval
			continue
		}
		interval = min(max(saveCostFactor*time.Since(startedAt), minSaveInterval), maxSaveInterval)
	}
}

// save pauses between pages until ctx ends, because 3 million devices would take a whole processor for 5 s.
func (t *Table) save(ctx context.Context, file File) error {
	if !t.isChanged.Swap(false) {
		return nil
	}
	nowMs := t.readTimeMs()
	header := fileHeader{Version: formatVersion, ClusterID: file.ClusterID, RouterSeenMs: map[ids.Router]int64{}}
	t.certificateMutex.RLock()
	header.CertificateExpiriesMs = maps.Clone(t.certificateExpiriesMs)
	header.PresentedRoots = maps.Clone(t.presentedRoots)
	t.certificateMutex.RUnlock()
	t.mutex.RLock()
	header.StartedAtMs, header.LastHosts = t.startedAtMs, maps.Clone(t.lastHosts)
	for router, current := range t.feeds {
		header.RouterSeenMs[router] = cmp.Or(current.endedAtMs, nowMs)
	}
	t.mutex.RUnlock()
	var content bytes.Buffer
	compressor, _ := zstd.NewWriter(&content, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderConcurrency(1))
	encoder := gob.NewEncoder(compressor)
	err := encoder.Encode(header)
	var page []savedAttachment
	// An iteration over a map may continue after the map has changed.
	t.mutex.RLock()
	for id := range t.firstAttachments {
		if page = t.appendSaved(page, id, nowMs); len(page) >= pageLength {
			t.mutex.RUnlock()
			if page, err = page[:0], cmp.Or(err, encoder.Encode(page)); ctx.Err() == nil {
				time.Sleep(pagePause)
			}
			t.mutex.RLock()
		}
	}
	t.mutex.RUnlock()
	if err := errors.Join(err, encoder.Encode(page), compressor.Close()); err != nil {
		return err
	}
	return atomicfile.Write(file.Path, content.Bytes(), atomicfile.Private)
}

func (t *Table) appendSaved(page []savedAttachment, id ids.Identity, nowMs int64) []savedAttachment {
	for _, found := range t.appendAttachments(make([]attachment, 0, usualAttachmentCount), id) {
		lastSeenMs, observedMs := found.readTimes(nowMs)
		page = append(page, savedAttachment{
			Identity: id, Router: found.feed.router, KeyPrefix: found.keyPrefix, IsHeld: found.isHeld(), SourceAddress: found.formatAddress(), Version: found.version.Value(),
			SessionExpiryMs: found.sessionExpiryMs, LastSeenMs: lastSeenMs, ObservedMs: observedMs, CertificateExpiryMs: found.certificateExpiryMs, RootID: found.rootID,
		})
	}
	return page
}
