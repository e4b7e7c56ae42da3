package policy

import (
	"crypto/sha256"
	"encoding/binary"
	"iter"
	"sync"

	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

const (
	digestSize = 16
	// A cache that exceeds maxCacheBytes discards its views.
	maxCacheBytes      = 128 << 20
	cacheEntryOverhead = 128
)

// View lists the services that an identity may dial. It is shared and immutable.
type View struct {
	// Encoded is a wirev1.ServiceView.
	Encoded []byte
	// Digest depends on Encoded alone, so it is equal on all controllers.
	Digest []byte
}

// ServiceLister yields services in name order.
type ServiceLister interface {
	Services() iter.Seq[*apiv1.Service]
}

// ViewCache builds views on demand. It is safe for concurrent use, and all calls
// must pass the same rules and services.
type ViewCache struct {
	catalogOnce sync.Once
	catalog     []catalogEntry

	mutex sync.RWMutex
	// byRules is keyed by an identity's dial rules. bySelection is keyed by a bitmap
	// over catalog, so that different rules with equal effect share a view.
	byRules, bySelection map[string]*View
	byteCount            int
}

type catalogEntry struct {
	rules bitset
	// A ServiceView of this service alone. Concatenation merges protobuf messages.
	encoded []byte
}

// View returns the view of identity.
func (c *ViewCache) View(index *Index, services ServiceLister, identity Entity) *View {
	var wordBuffer [64]word
	var keyBuffer [12 * len(wordBuffer)]byte
	rules := index.matchRules(wordBuffer[:], apiv1.Action_ACTION_DIAL, IdentitySide, identity)
	key := keyBuffer[:0]
	for _, next := range rules {
		key = binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint32(key, next.index), next.bits)
	}
	c.mutex.RLock()
	view := c.byRules[string(key)]
	c.mutex.RUnlock()
	if view != nil {
		return view
	}
	c.catalogOnce.Do(func() { c.buildCatalog(index, services) })
	return c.addView(string(key), c.selectServices(rules))
}

func (c *ViewCache) buildCatalog(index *Index, services ServiceLister) {
	for service := range services.Services() {
		rules := index.matchRules(nil, apiv1.Action_ACTION_DIAL, TargetSide, Entity{service.Id, service.Attributes})
		if len(rules) == 0 {
			continue
		}
		view := wirev1.ServiceView{Services: []*wirev1.ServiceEntry{{Name: service.Name, Attributes: service.Attributes}}}
		encoded, _ := view.MarshalVT() // The generated encoder has no failure case.
		c.catalog = append(c.catalog, catalogEntry{rules, encoded})
	}
}

func (c *ViewCache) selectServices(rules bitset) string {
	selection := make([]byte, (len(c.catalog)+7)/8)
	for offset := range c.catalog {
		for range c.catalog[offset].rules.intersect(rules) {
			selection[offset/8] |= 1 << (offset % 8)
			break
		}
	}
	return string(selection)
}

func (c *ViewCache) encodeView(selection string) *View {
	var encoded []byte
	for offset := range c.catalog {
		if selection[offset/8]&(1<<(offset%8)) != 0 {
			encoded = append(encoded, c.catalog[offset].encoded...)
		}
	}
	digest := sha256.Sum256(encoded)
	return &View{Encoded: encoded, Digest: digest[:digestSize:digestSize]}
}

func (c *ViewCache) addView(rulesKey, selection string) *View {
	c.mutex.RLock()
	view := c.bySelection[selection]
	c.mutex.RUnlock()
	if view == nil {
		view = c.encodeView(selection)
	}

	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.byRules == nil || c.byteCount > maxCacheBytes {
		c.byRules, c.bySelection, c.byteCount = map[string]*View{}, map[string]*View{}, 0
	}
	if existing := c.bySelection[selection]; existing != nil {
		view = existing
	} else {
		c.bySelection[selection] = view
		c.byteCount += len(selection) + cap(view.Encoded) + cacheEntryOverhead
	}
	c.byRules[rulesKey] = view
	c.byteCount += len(rulesKey) + cacheEntryOverhead
	return view
}
