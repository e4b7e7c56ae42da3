package store

import (
	"fmt"
	"slices"
	"testing"

	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
)

func TestWriteRebuildsOnlyTheViewsThatItChanges(t *testing.T) {
	f := newWarehouse(t)
	view := f.View(2)
	f.apply(Put(&apiv1.Service{Name: "payroll", Attributes: []string{"office"}}, newPolicy("office", dial, selectNames("host"), selectAny("office"))))
	if f.View(2) != view {
		t.Error("an unrelated write rebuilt the view")
	}
	f.apply(Put(&apiv1.Service{Name: "wms", Attributes: []string{"warehouse", "new"}}))
	if changed := f.View(2); changed == view || !slices.Equal(changed.ServiceIDs, []uint32{1}) {
		t.Errorf("view = %+v, expected the same service in a new view", changed)
	}
}

func BenchmarkFirstViewAfterWriteAmong50000Services(b *testing.B) {
	f := newWarehouse(b)
	transaction := Put()
	for i := range 50_000 {
		transaction.Puts = append(transaction.Puts, NewObject(&apiv1.Service{Name: fmt.Sprint("s", i), Attributes: []string{"office", fmt.Sprint("site-", i/50)}}))
	}
	f.apply(transaction)
	f.apply(Put(newPolicy("site", dial, selectAny("site-1"), selectAny("site-1")), newPolicy("office", dial, selectNames("host"), selectAny("office"))))
	for i := 0; b.Loop(); i++ {
		f.apply(Put(&apiv1.Service{Name: "s0", Attributes: []string{"office", fmt.Sprint("version-", i)}}))
		f.View(2).Encode()
	}
}
