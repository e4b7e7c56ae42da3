package presence

import (
	"context"
	"encoding/binary"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"reflect"
	"runtime"
	"testing"

	"github.com/wirrin-logistics/holdfast/internal/controller/store"
	"github.com/wirrin-logistics/holdfast/internal/ids"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

const enrolledKey = 7

type fixture struct {
	*Table
	nowMs  int64
	isDead map[ids.Router]bool
}

// newFixture has a clock that each report advances by a second, from 1000 s.
func newFixture() *fixture {
	f := &fixture{nowMs: 1_000_000, isDead: map[ids.Router]bool{}}
	f.Table = NewTable(func() int64 { return f.nowMs })
	return f
}

func (f *fixture) report(router ids.Router, isFull bool, devices ...*wirev1.DeviceState) {
	f.nowMs += 1000
	f.ApplyReport(store.Empty(), router, &wirev1.DeviceReport{Full: isFull, Devices: devices})
}

func (f *fixture) readDevice(id ids.Identity) (device Device) {
	identity := store.Identity{ID: id, Enrolled: true}
	binary.BigEndian.PutUint64(identity.PublicKey[:], enrolledKey)
	f.ReadDevice(&device, &identity, f.nowMs, func(router ids.Router) bool { return !f.isDead[router] })
	return device
}

func newState(isOnline bool, address string, lastSeenMs int64) *wirev1.DeviceState {
	return &wirev1.DeviceState{IdentityId: 1, KeyPrefix: enrolledKey, Online: isOnline, SourceAddress: address, LastSeenMs: lastSeenMs}
}

func TestPresenceFollowsReports(t *testing.T) {
	for name, testCase := range map[string]struct {
		run      func(*fixture)
		expected Device
	}{
		"is online now": {
			func(*fixture) {},
			Device{IsOnline: true, Routers: []ids.Router{1}, SourceAddress: "a", LastSeenMs: 1_060_000, ObservedMs: 1_060_000},
		},
		"keeps where it was last seen": {
			func(f *fixture) { f.report(1, false, newState(false, "a", 1_001_500)) },
			Device{Routers: []ids.Router{1}, SourceAddress: "a", LastSeenMs: 1_001_500, ObservedMs: 1_002_000},
		},
		"is lost with a dead router": {
			func(f *fixture) {
				f.nowMs += 9000
				f.EndFeed(1, 5000)
				f.isDead[1] = true
			},
			Device{IsStale: true, Routers: []ids.Router{1}, SourceAddress: "a", LastSeenMs: 1_005_000, ObservedMs: 1_005_000},
		},
		"stays online at a router that only this controller has lost": {
			func(f *fixture) { f.EndFeed(1, 0) },
			Device{IsOnline: true, IsStale: true, Routers: []ids.Router{1}, SourceAddress: "a", LastSeenMs: 1_001_000, ObservedMs: 1_001_000},
		},
		"is offline once a full report omits it": {
			func(f *fixture) { f.report(1, true) },
			Device{Routers: []ids.Router{1}, SourceAddress: "a", LastSeenMs: 1_002_000, ObservedMs: 1_002_000},
		},
		"moves away from a dead router": {
			func(f *fixture) {
				f.EndFeed(1, 0)
				f.isDead[1] = true
				f.report(2, true, newState(true, "b", 0))
			},
			Device{IsOnline: true, Routers: []ids.Router{2}, SourceAddress: "b", LastSeenMs: 1_060_000, ObservedMs: 1_060_000},
		},
		"ignores the late timeout of its previous router": {
			func(f *fixture) {
				f.report(2, true, newState(true, "b", 0))
				f.report(2, false, newState(false, "b", 1_002_500))
				f.report(1, false, newState(false, "a", 1_001_000))
			},
			Device{Routers: []ids.Router{2}, SourceAddress: "b", LastSeenMs: 1_002_500, ObservedMs: 1_003_000},
		},
		"is not online through a key that was replaced": {
			func(f *fixture) {
				f.report(1, false, newState(false, "a", 1_001_500), &wirev1.DeviceState{IdentityId: 1, KeyPrefix: 8, Online: true})
			},
			Device{Routers: []ids.Router{1}, SourceAddress: "a", LastSeenMs: 1_001_500, ObservedMs: 1_002_000, HasOtherKey: true},
		},
	} {
		f := newFixture()
		f.report(1, true, newState(true, "a", 0))
		testCase.run(f)
		f.nowMs = 1_060_000
		if actual := f.readDevice(1); !reflect.DeepEqual(actual, testCase.expected) {
			t.Errorf("%s: device = %+v, expected %+v", name, actual, testCase.expected)
		}
	}
}

func TestInvalidReportsAreBounded(t *testing.T) {
	f := newFixture()
	for key := range uint64(100) {
		f.report(1, false, &wirev1.DeviceState{IdentityId: 1, KeyPrefix: key}, &wirev1.DeviceState{IdentityId: 1 << 31})
	}
	f.report(1, false, newState(true, "\xff"+string(make([]byte, 1000)), 1<<60))
	device := f.readDevice(1)
	if len(f.firstAttachments) != 1 || len(f.appendAttachments(nil, 1)) != maxAttachmentCount || len(device.SourceAddress) > 2*maxTextLength || device.LastSeenMs != f.nowMs {
		t.Errorf("%d identities, %d attachments, device = %+v", len(f.firstAttachments), len(f.appendAttachments(nil, 1)), device)
	}
}

func (f *fixture) saveFile(file File) {
	ctx, cancel := context.WithCancel(context.Background())
	cancel()
	f.Run(ctx, file, store.Empty)
}

func TestRestartKeepsLastSeenAndClaimsNoDeviceOnline(t *testing.T) {
	file := File{Path: filepath.Join(t.TempDir(), "presence"), ClusterID: "cluster", Logger: slog.New(slog.DiscardHandler)}
	before := newFixture()
	before.report(1, true, newState(false, "a", 900_000), &wirev1.DeviceState{IdentityId: 5000, KeyPrefix: enrolledKey, Online: true, Version: "0.3.0"})
	before.saveFile(file)

	after := newFixture()
	after.nowMs = 2_000_000
	after.isDead[1] = true
	after.Load(file)
	expected := Device{IsStale: true, Routers: []ids.Router{1}, Version: "0.3.0", LastSeenMs: before.nowMs, ObservedMs: before.nowMs}
	if !reflect.DeepEqual(after.readDevice(1), before.readDevice(1)) || !reflect.DeepEqual(after.readDevice(5000), expected) {
		t.Errorf("devices = %+v and %+v, expected %+v and %+v", after.readDevice(1), after.readDevice(5000), before.readDevice(1), expected)
	}

	foreign, damaged := newFixture(), newFixture()
	foreign.Load(File{Path: file.Path, ClusterID: "other", Logger: file.Logger})
	content, _ := os.ReadFile(file.Path)
	content[len(content)/2] ^= 1
	if err := os.WriteFile(file.Path, content, 0o600); err != nil {
		t.Fatal(err)
	}
	damaged.Load(file)
	if len(foreign.firstAttachments)+len(damaged.firstAttachments) != 0 {
		t.Error("the file of another cluster, or a damaged one, was loaded")
	}
}

// BenchmarkTable has 300,000 devices at 4,000 routers.
func BenchmarkTable(b *testing.B) {
	const deviceCount, routerCount = 300_000, 4000
	readHeapSize := func() float64 {
		var stats runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&stats)
		return float64(stats.HeapAlloc)
	}
	f, emptySize := newFixture(), readHeapSize()
	reportDevice := func(id uint32) {
		f.report(ids.Router(id%routerCount), false, &wirev1.DeviceState{
			IdentityId: id, KeyPrefix: enrolledKey, Online: true, Version: "0.3.0", SourceAddress: fmt.Sprintf("10.%d.%d.%d:40000", id>>16, byte(id>>8), byte(id)),
		})
	}
	for id := range uint32(deviceCount) {
		reportDevice(id)
	}
	size := readHeapSize() - emptySize
	b.Run("report", func(b *testing.B) {
		for id := uint32(0); b.Loop(); id += 7919 {
			reportDevice(id % deviceCount)
		}
		b.ReportMetric(size/deviceCount, "heap_B/device")
	})
	file := File{Path: filepath.Join(b.TempDir(), "presence"), Logger: slog.Default()}
	b.Run("save", func(b *testing.B) {
		for b.Loop() {
			reportDevice(1)
			f.saveFile(file)
		}
	})
	b.Run("load", func(b *testing.B) {
		for b.Loop() {
			newFixture().Load(file)
		}
	})
}

// A recovery skips 2²⁴ identity IDs.
func TestMemoryDoesNotGrowWithTheGreatestID(t *testing.T) {
	f := newFixture()
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	f.putAttachment(1<<24, f.nowMs, "", attachment{feed: &feed{}})
	runtime.ReadMemStats(&after)
	if size := after.TotalAlloc - before.TotalAlloc; size > 1<<20 {
		t.Errorf("one device took size=%d bytes, expected less than 1 MiB", size)
	}
}

func TestRestartKeepsLastHostOfAddressableService(t *testing.T) {
	file := File{Path: filepath.Join(t.TempDir(), "presence"), ClusterID: "cluster", Logger: slog.New(slog.DiscardHandler)}
	all := &apiv1.Selector{All: true}
	transaction := store.Put(&apiv1.Identity{Id: 1, Name: "printer", PublicKey: make([]byte, 32)}, &apiv1.Service{Id: 1, Name: "labels", Addressable: true},
		&apiv1.Policy{Name: "bind", Action: apiv1.Action_ACTION_BIND, Identities: all, Services: all})
	snapshot, _, err := store.Empty().Apply(1, &apiv1.Transaction{Revision: 3})
	if err == nil {
		snapshot, _, err = snapshot.Apply(2, transaction)
	}
	if err != nil {
		t.Fatal(err)
	}
	before, after := newFixture(), newFixture()
	before.RecordHosts(snapshot, 7, &wirev1.PresenceReport{Terminators: []*wirev1.Presence{{ServiceId: 1, HostId: 1, Online: true}}})
	before.saveFile(file)
	after.Load(file)
	if last, expected := after.FindLastHost(1), (Host{Service: 1, Identity: 1, Router: 7}); last != expected {
		t.Errorf("last host = %+v, expected %+v", last, expected)
	}
}
