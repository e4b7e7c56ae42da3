package policy

import (
	"hash/maphash"

	"github.com/wirrin-logistics/holdfast/internal/container/persistent"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
)

const attributeBucketCount = 1 << 18

var attributeSeed = maphash.MakeSeed()

func hashAttribute(attribute string) uint32 {
	return uint32(maphash.String(attributeSeed, attribute) % attributeBucketCount)
}

// catalogVersion holds one version of the services and the rules. It is immutable.
type catalogVersion struct {
	services persistent.Vector[*apiv1.Service]
	// byAttribute maps hashAttribute to the IDs of the services that have such an attribute.
	byAttribute persistent.Vector[*bitset]
	rules       Index
	// digest is the sum of the hashes of the services and the dial rules.
	digest uint64
}

// Catalog indexes one version of the services by attribute, and caches the views under one version
// of the rules. A write costs the size of its change, and a view the size of its result.
// It is safe for concurrent use.
type Catalog struct {
	catalogVersion
	history catalogHistory
	// byRules is keyed by an identity's dial rules.
	byRules viewCache
	// bySelection is keyed by a set of service IDs, so that different rules with equal effect share a
	// view. Every version shares it, so a write re-encodes only the views that list a changed service.
	bySelection *viewCache
}

// NewCatalog returns a catalog with no services.
func NewCatalog() *Catalog { return &Catalog{bySelection: &viewCache{}} }

// Update returns the catalog for services and rules. It does not modify c, and neither argument may be edited in place afterwards.
func (c *Catalog) Update(services persistent.Vector[*apiv1.Service], rules Index) *Catalog {
	next := &Catalog{catalogVersion: catalogVersion{services: services, byAttribute: c.byAttribute, rules: rules}, history: c.history, bySelection: c.bySelection}
	removed := groupByAttribute(&c.services, &services)
	added := groupByAttribute(&services, &c.services)
	owner := persistent.NewOwner()
	for bucket, words := range removed {
		remaining := next.findByBucket(bucket).subtract(mergeWords(words))
		if len(remaining) == 0 {
			next.byAttribute.Set(owner, bucket, nil)
		} else {
			next.byAttribute.Set(owner, bucket, &remaining)
		}
	}
	for bucket, words := range added {
		next.byAttribute.Set(owner, bucket, new(mergeWords(append(words, next.findByBucket(bucket)...))))
	}
	removedHash, removedSize := c.sumUnshared(&next.catalogVersion)
	addedHash, _ := next.sumUnshared(&c.catalogVersion)
	next.digest = c.digest - removedHash + addedHash
	// Also with an equal digest, because the earlier versions keep what this edit has replaced.
	next.history.addVersion(owner, c.catalogVersion, removedSize)
	return next
}

// groupByAttribute returns the IDs of the services that other lacks, by hashAttribute.
func groupByAttribute(services, other *persistent.Vector[*apiv1.Service]) map[uint32][]word {
	groups := map[uint32][]word{}
	for service := range services.NotSharedWith(other) {
		for _, attribute := range service.Attributes {
			bucket := hashAttribute(attribute)
			groups[bucket] = appendID(groups[bucket], service.Id)
		}
	}
	return groups
}

func (c *catalogVersion) findByBucket(bucket uint32) bitset {
	if set := c.byAttribute.Get(bucket); set != nil {
		return *set
	}
	return nil
}

// ListSelected returns the ascending IDs of the services that selector selects.
func (c *catalogVersion) ListSelected(selector *Selector) []uint32 {
	return mergeWords(c.appendSelected(nil, selector)).list()
}

// appendSelected appends to words the IDs of the services that selector selects.
func (c *catalogVersion) appendSelected(words []word, selector *Selector) []word {
	if selector.All {
		for service := range c.services.All() {
			words = appendID(words, service.Id)
		}
	}
	for _, id := range selector.IDs {
		if c.services.Get(id) != nil {
			words = appendID(words, id)
		}
	}
	attributes := selector.AnyOf
	if len(selector.AllOf) > 0 {
		attributes = selector.AllOf[:1]
	}
	for _, attribute := range attributes {
		for _, candidates := range c.findByBucket(hashAttribute(attribute)) {
			for id := range candidates.ids() {
				if selector.Matches(Entity{id, c.services.Get(id).Attributes}) {
					words = appendID(words, id)
				}
			}
		}
	}
	return words
}
