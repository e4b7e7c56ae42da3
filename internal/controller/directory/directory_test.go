package directory

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"net/netip"
	"slices"
	"testing"

	"github.com/wirrin-logistics/holdfast/internal/ids"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
)

const siteCount, regionCount = 2000, 10

// newSiteRouter returns router 2N+1 or 2N+2 of site N. Both connect from the site's one public address.
func newSiteRouter(id uint32) Router {
	site := (id - 1) / 2
	return Router{
		Committed: &apiv1.Router{Id: id, Name: fmt.Sprint(id), Region: fmt.Sprint("region-", site%regionCount), Attributes: []string{"edge", fmt.Sprint("site-", site)}},
		Address:   fmt.Sprintf("192.168.0.%d:7444", id%2+1), Source: netip.AddrFrom4([4]byte{100, byte(site >> 8), byte(site), 1}), IsAlive: true,
	}
}

type fleet struct {
	Index
	// checkCount counts the calls of Query.Allows.
	checkCount int
}

func newFleet() *fleet {
	f := new(fleet)
	for id := uint32(1); id <= 2*siteCount; id++ {
		f.Put(newSiteRouter(id))
	}
	return f
}

// selectRouters permits every router unless query has Allows.
func (f *fleet) selectRouters(query Query) (selected []uint32) {
	allows := query.Allows
	query.Permitted = []*apiv1.Selector{{AnyOf: []string{"edge"}}}
	query.Allows = func(id ids.Router) bool {
		f.checkCount++
		return allows == nil || allows(id)
	}
	routers, _ := f.Select(&query)
	for _, router := range routers {
		var id uint32
		_, _ = fmt.Sscan(router.Name, &id)
		selected = append(selected, id)
	}
	return selected
}

func countRegions(routerIDs []uint32) map[string]int {
	counts := map[string]int{}
	for _, id := range routerIDs {
		counts[newSiteRouter(id).Committed.Region]++
	}
	return counts
}

func TestDeviceIsToldOfItsSiteFirst(t *testing.T) {
	f := newFleet()
	for site := uint32(0); site < siteCount; site += 20 {
		router := newSiteRouter(2*site + 1)
		for evidence, query := range map[string]Query{
			"attribute": {Attributes: []string{"edge", fmt.Sprint("site-", site)}},
			"address":   {Source: router.Source},
			"network":   {Source: router.Source.Next()},
			"ingress":   {Ingress: ids.Router(router.Committed.Id), Source: netip.MustParseAddr("192.168.0.77")},
		} {
			query.Identity, f.checkCount = ids.Identity(site+1), 0
			selected := f.selectRouters(query)
			if len(selected) != maxListedCount || min(selected[0], selected[1]) != 2*site+1 || max(selected[0], selected[1]) != 2*site+2 {
				t.Fatalf("site=%d evidence=%s: routers = %v, expected those of the site first", site, evidence, selected)
			}
			if counts := countRegions(selected); counts[router.Committed.Region] != maxRegionalCount || len(counts) < 4 {
				t.Fatalf("site=%d evidence=%s: regions = %v, expected mostly its own, and several others", site, evidence, counts)
			}
			if f.checkCount > 2*sampleSize {
				t.Fatalf("site=%d evidence=%s: check_count=%d, expected at most %d", site, evidence, f.checkCount, 2*sampleSize)
			}
		}
	}
}

func TestDevicesWithoutSiteSpreadOverRoutersAndRegions(t *testing.T) {
	f, firstCounts := newFleet(), map[uint32]int{}
	for identity := range ids.Identity(1000) {
		selected := f.selectRouters(Query{Identity: identity + 1})
		if firstCounts[selected[0]]++; len(countRegions(selected)) < regionCount-2 || firstCounts[selected[0]] > 8 {
			t.Fatalf("identity=%d: routers = %v, of which the first is that of %d devices", identity+1, selected, firstCounts[selected[0]])
		}
	}
}

func TestSelectionFindsTheFewUsableRouters(t *testing.T) {
	f := newFleet()
	if selected := f.selectRouters(Query{Identity: 1, Attributes: []string{"site-0"}, Requested: []ids.Router{9}, Allows: func(id ids.Router) bool { return id == 777 }}); !slices.Equal(selected, []uint32{777}) {
		t.Errorf("routers = %v, expected only the permitted one", selected)
	}
	for id := uint32(1); id < 2*siteCount; id++ {
		router := newSiteRouter(id)
		router.IsAlive = false
		f.Put(router)
	}
	selected := f.selectRouters(Query{Identity: 1, Attributes: []string{"site-0"}, Requested: []ids.Router{999}})
	if selected[0] != 2*siteCount || !slices.Contains(selected, 1) || !slices.Contains(selected, 999) {
		t.Errorf("routers = %v, expected the only online one first, those of the site, and the requested one", selected)
	}
	for id := range ids.Router(2 * siteCount) {
		f.Delete(id + 1)
	}
	if len(f.lists) != 0 || f.AddressDigest() != 0 {
		t.Errorf("an empty index has list_count=%d and digest=%d", len(f.lists), f.AddressDigest())
	}
}

func TestListIsASortedSet(t *testing.T) {
	var actual list
	random, expected := rand.New(rand.NewPCG(1, 0)), map[position]bool{}
	for step := range 30_000 {
		// The set grows to several chunks, and shrinks again.
		if drawn := position(random.IntN(2000)); random.IntN(20_000) > step {
			actual.add(drawn)
			expected[drawn] = true
		} else {
			actual.remove(drawn)
			delete(expected, drawn)
		}
		if step%100 != 0 {
			continue
		}
		start := position(random.IntN(2000))
		sorted := slices.DeleteFunc(slices.Sorted(maps.Keys(expected)), func(each position) bool { return each < start || each >= start+700 })
		if window := slices.Collect(actual.ascend([2]position{start, start + 700})); !slices.Equal(window, sorted) || actual.length != len(expected) {
			t.Fatalf("step=%d start=%d: window = %v, expected %v", step, start, window, sorted)
		}
	}
}
