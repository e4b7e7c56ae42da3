package policy

import (
	"slices"
	"strings"
	"sync"

	"github.com/wirrin-logistics/holdfast/internal/auth/token"
	"github.com/wirrin-logistics/holdfast/internal/wire/protocol"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

const (
	// A cache that exceeds maxCacheBytes discards its views.
	maxCacheBytes            = 512 << 20
	cacheEntryOverhead       = 128
	estimatedBytesPerService = 64
)

// View lists the services that an identity may dial. It is shared and immutable.
type View struct {
	// ServiceIDs is in ascending order.
	ServiceIDs []uint32
	// NameHashes holds the protocol.HashName of each of ServiceIDs.
	NameHashes []uint32
	// services holds the version of each of ServiceIDs that the view describes.
	services []*apiv1.Service

	// encodeOnce sets encoded and digest, which a login or a dial does not need.
	encodeOnce      sync.Once
	encoded, digest []byte
}

// Encode returns a wirev1.ServiceView, and a digest of it that is equal on all controllers.
func (v *View) Encode() (encoded, digest []byte) {
	v.encodeOnce.Do(func() {
		message := wirev1.ServiceView{Services: make([]*wirev1.ServiceEntry, len(v.services))}
		for i, service := range v.services {
			message.Services[i] = newServiceEntry(service)
		}
		slices.SortFunc(message.Services, func(a, b *wirev1.ServiceEntry) int { return strings.Compare(a.Name, b.Name) })
		v.encoded, _ = message.MarshalVT() // The generated encoder has no failure case.
		v.digest = token.HashView(v.encoded)
	})
	return v.encoded, v.digest
}

// View returns the view of identity.
func (c *Catalog) View(identity Entity) *View {
	var wordBuffer [64]word
	var keyBuffer [encodedWordSize * len(wordBuffer)]byte
	rules := c.rules.matchRules(wordBuffer[:], apiv1.Action_ACTION_DIAL, IdentitySide, identity)
	rulesKey := rules.appendEncoded(keyBuffer[:0])
	if view := c.byRules.get(rulesKey); view != nil {
		return view
	}
	var words []word
	for _, id := range rules.list() {
		words = c.appendSelected(words, &c.rules.Rule(id).Targets)
	}
	selection := mergeWords(words)
	selectionKey := selection.appendEncoded(nil)
	view := c.bySelection.get(selectionKey)
	if view == nil || slices.ContainsFunc(view.services, c.isOutdated) {
		view = c.newView(selection.list())
		c.bySelection.put(selectionKey, view)
	}
	c.byRules.put(rulesKey, view)
	return view
}

func (c *Catalog) isOutdated(service *apiv1.Service) bool {
	return c.services.Get(service.Id) != service
}

func (c *Catalog) newView(serviceIDs []uint32) *View {
	view := &View{ServiceIDs: serviceIDs, NameHashes: make([]uint32, len(serviceIDs)), services: make([]*apiv1.Service, len(serviceIDs))}
	for i, id := range serviceIDs {
		view.services[i] = c.services.Get(id)
		view.NameHashes[i] = protocol.HashName(view.services[i].GetName())
	}
	return view
}

func newServiceEntry(service *apiv1.Service) *wirev1.ServiceEntry {
	return &wirev1.ServiceEntry{Name: service.Name, Attributes: service.Attributes, Addresses: service.Addresses, Ports: service.Ports, Addressable: service.Addressable}
}

// viewCache is safe for concurrent use. Its zero value is empty.
type viewCache struct {
	// mutex is a leaf.
	mutex sync.RWMutex
	byKey map[string]*View
	// counted holds the views that byteCount includes.
	counted   map[*View]bool
	byteCount int
}

func (c *viewCache) get(key []byte) *View {
	c.mutex.RLock()
	defer c.mutex.RUnlock()
	return c.byKey[string(key)]
}

func (c *viewCache) put(key []byte, view *View) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.byKey == nil || c.byteCount > maxCacheBytes {
		c.byKey = map[string]*View{}
		c.counted = map[*View]bool{}
		c.byteCount = 0
	}
	c.byKey[string(key)] = view
	c.byteCount += len(key) + cacheEntryOverhead
	if !c.counted[view] {
		c.counted[view] = true
		c.byteCount += estimatedBytesPerService * len(view.services)
	}
}
