package routerapi

import (
	"sync"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/clock"
	"github.com/wirrin-logistics/holdfast/internal/container/ordered"
	"github.com/wirrin-logistics/holdfast/internal/ids"
	"github.com/wirrin-logistics/holdfast/internal/wire/protocol"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
)

const (
	// earlyStatusInterval replaces protocol.StatusInterval for one round after an urgent change.
	earlyStatusInterval = 100 * time.Millisecond
	// Each range of shardRangeSize router IDs belongs to one of statusShardCount goroutines, so a small cluster uses only one.
	statusShardCount = 8
	shardRangeSize   = 1024
	// A shard spreads its routers over up to maxSlotCount slots of the interval. Sent at once, thousands of
	// messages would queue in the network ahead of replies. Each slot costs a wake-up, so it has minSlotSize routers.
	maxSlotCount = 50
	minSlotSize  = 64
)

// statusShard holds the connections whose statuses one goroutine sends.
type statusShard struct {
	// mutex is a leaf, so that no other work delays a Status. It guards connections.
	mutex       sync.Mutex
	connections ordered.Map[*Connection, *Connection]
	// trigger holds a request for an early round.
	trigger chan struct{}
}

func (s *statusShard) listConnections() []*Connection {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.connections.CloneValues()
}

func (s *statusShard) addConnection(conn *Connection) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.connections.Set(conn, conn)
}

func (s *statusShard) removeConnection(conn *Connection) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.connections.Delete(conn)
}

func (g *Gateway) findShard(id ids.Router) *statusShard {
	return &g.shards[id/shardRangeSize%statusShardCount]
}

// requestEarlyStatuses makes each shard send its next round within earlyStatusInterval.
func (g *Gateway) requestEarlyStatuses() {
	for index := range g.shards {
		select {
		case g.shards[index].trigger <- struct{}{}:
		default:
		}
	}
}

// listSlots derives their number from that of the enrolled routers. That seldom changes, so a router keeps its slot.
func (g *Gateway) listSlots(shard *statusShard) [][]*Connection {
	connections := shard.listConnections()
	enrolledCount := g.options.Store.Current().Count(apiv1.Kind_KIND_ROUTER)
	shardSize := max(min(enrolledCount, shardRangeSize), enrolledCount/statusShardCount)
	slots := make([][]*Connection, min(1+shardSize/minSlotSize, maxSlotCount))
	for _, conn := range connections {
		slot := int(conn.id) % len(slots)
		slots[slot] = append(slots[slot], conn)
	}
	if len(connections) == 0 {
		return slots[:1]
	}
	return slots
}

// runStatusLoop bypasses the scheduler, so no backlog of requests delays a Status.
func (g *Gateway) runStatusLoop(shard *statusShard) {
	// earlySlotCount is how many more slots follow each other at the pace of earlyStatusInterval.
	var earlySlotCount int
	for g.ctx.Err() == nil {
		dueAt, slots := clock.ReadProcessClock(), g.listSlots(shard)
		for _, slot := range slots {
			if len(slot) > 0 {
				g.SendStatuses(slot)
			}
			earlyAt := dueAt.Add(earlyStatusInterval / time.Duration(len(slots)))
			if earlySlotCount = max(0, earlySlotCount-1); earlySlotCount > 0 {
				dueAt = earlyAt
			} else if dueAt = dueAt.Add(protocol.StatusInterval / time.Duration(len(slots))); g.waitUntil(dueAt, shard.trigger) {
				earlySlotCount = len(slots)
				dueAt = max(earlyAt, clock.ReadProcessClock())
			}
			g.waitUntil(dueAt, nil)
		}
	}
}

// waitUntil returns true if wake is signaled before dueAt. It does not yield after dueAt, because
// under overload each wait queues behind thousands of readers.
func (g *Gateway) waitUntil(dueAt clock.Instant, wake <-chan struct{}) bool {
	remaining := dueAt.Sub(clock.ReadProcessClock())
	if remaining <= 0 {
		return false
	}
	select {
	case <-wake:
		return true
	case <-time.After(remaining):
	case <-g.ctx.Done():
	}
	return false
}
