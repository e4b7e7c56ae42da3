package circuit

import "github.com/wirrin-logistics/holdfast/internal/ids"

// Link has the lesser ID first.
type Link [2]ids.Router

// NewLink returns the same value for both orders of its arguments.
func NewLink(a, b ids.Router) Link { return Link{min(a, b), max(a, b)} }

// Usage counts open circuits.
type Usage struct {
	ByLink    map[Link]uint32
	ByService map[ids.Service]uint32
}

// NewUsage returns a Usage with no circuits.
func NewUsage() Usage { return Usage{map[Link]uint32{}, map[ids.Service]uint32{}} }

// AddUsage adds the table's circuits to usage.
func (t *Table) AddUsage(usage Usage) {
	for i := range t.records.count() {
		entry, previous := t.records.at(i), t.ingress
		usage.ByService[entry.service]++
		for _, hop := range t.readHops(entry) {
			if hop != previous {
				usage.ByLink[NewLink(previous, hop)]++
			}
			previous = hop
		}
	}
}
