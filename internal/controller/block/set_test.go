package block

import (
	"errors"
	"log/slog"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
	"github.com/wirrin-logistics/holdfast/internal/ids"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
)

func loadTestSet(t *testing.T, fs vfs.FS) (*set, *[]ids.Identity) {
	t.Helper()
	enforced := new([]ids.Identity)
	pending, err := loadSet(fs, "/")
	if err != nil {
		t.Fatal(err)
	}
	pending.setEnforcer(func(identities []ids.Identity) { *enforced = identities })
	return pending, enforced
}

func TestBlockIsEnforcedBeforeItIsSavedAndSurvivesPowerLoss(t *testing.T) {
	fs, expected := vfs.NewCrashableMem(), []ids.Identity{7}
	pending, enforced := loadTestSet(t, fs)
	if err := pending.addBlocks(&apiv1.PendingBlock{IdentityId: 7, DecidedMs: 5}); err != nil {
		t.Fatal(err)
	}
	if pending.waitUntilSaved() || !slices.Equal(*enforced, expected) {
		t.Fatalf("enforced = %d, expected %d and no save", *enforced, expected)
	}
	go pending.saveChanges(t.Context(), slog.New(slog.DiscardHandler))
	for attempt := 0; !pending.waitUntilSaved(); attempt++ {
		if attempt == 50 {
			t.Fatal("the block was never saved")
		}
	}
	if _, enforced = loadTestSet(t, fs.CrashClone(vfs.CrashCloneCfg{})); !slices.Equal(*enforced, expected) {
		t.Errorf("enforced after power loss = %d, expected %d", *enforced, expected)
	}
}

func TestLaterDecisionWins(t *testing.T) {
	for _, testCase := range []struct {
		first, second int64
		expected      []int64
	}{{5, 9, []int64{9}}, {9, 5, []int64{9}}, {5, 0, []int64{5, 0}}, {0, 5, []int64{5, 0}}} {
		pending, _ := loadTestSet(t, vfs.NewMem())
		err := pending.addBlocks(&apiv1.PendingBlock{IdentityId: 1, DecidedMs: testCase.first}, &apiv1.PendingBlock{IdentityId: 1, DecidedMs: testCase.second})
		// An undated decision may turn out to be the earlier one.
		hasDate := func(block *apiv1.PendingBlock, decidedMs int64) bool { return block.DecidedMs == decidedMs }
		if blocks := pending.listBlocks(); err != nil || !slices.EqualFunc(blocks, testCase.expected, hasDate) {
			t.Errorf("%+v: blocks = %v, error = %v", testCase, blocks, err)
		}
	}
}

func TestPendingBlocksAreBounded(t *testing.T) {
	pending, enforced := loadTestSet(t, vfs.NewMem())
	blocks := make([]*apiv1.PendingBlock, maxPending+1)
	for index := range blocks {
		blocks[index] = &apiv1.PendingBlock{IdentityId: uint32(index + 1)}
	}
	if err := pending.addBlocks(blocks...); !errors.Is(err, apierror.Overloaded) || len(*enforced) != maxPending {
		t.Errorf("error = %v with %d enforced, expected OVERLOADED with %d", err, len(*enforced), maxPending)
	}
}

func TestCorruptFileIsRefused(t *testing.T) {
	fs := vfs.NewMem()
	file, err := fs.Create("/"+fileName, vfs.WriteCategoryUnspecified)
	if err != nil {
		t.Fatal(err)
	}
	if _, err := file.Write([]byte(`{"version": 1, "blo`)); err != nil {
		t.Fatal(err)
	}
	if _, err := loadSet(fs, "/"); err == nil {
		t.Error("a truncated file was accepted")
	}
}
