package relay

import (
	"cmp"
	"encoding/binary"
	"io"
	"slices"
	"sync"
	"time"
)

// earlierLeases holds the live records that other processes had written for one group of servers before this one's
// first flow. They count toward the callers' shares until they expire or this process takes them over. It is safe for concurrent use.
type earlierLeases struct {
	loadOnce sync.Once
	// mutex guards the fields below, and is a leaf.
	mutex    sync.Mutex
	byPort   map[uint16]portRecord
	byCaller map[uint64]map[uint16]struct{}
	// byExpiry may also list ports that were removed.
	byExpiry []uint16
}

// earlierUsage is one caller's view of earlierLeases.
type earlierUsage struct {
	totalCount, callerCount int
	// port is one of the caller's, or 0.
	port uint16
}

// loadRecords reads the records of group, which has one for each port. It omits those that it cannot read.
func (e *earlierLeases) loadRecords(group io.ReaderAt) {
	content := make([]byte, portGroupSize)
	size, _ := group.ReadAt(content, 0)
	now := time.Now()
	e.mutex.Lock()
	defer e.mutex.Unlock()
	e.byPort, e.byCaller = map[uint16]portRecord{}, map[uint64]map[uint16]struct{}{}
	for offset := portRecordSize; offset+portRecordSize <= size; offset += portRecordSize {
		encoded := content[offset : offset+portRecordSize]
		if [portRecordSize]byte(encoded) == [portRecordSize]byte{} {
			continue
		}
		var record portRecord
		if _, err := binary.Decode(encoded, binary.BigEndian, &record); err != nil || !record.isLive(now) {
			continue
		}
		if e.byCaller[record.CallerHash] == nil {
			e.byCaller[record.CallerHash] = map[uint16]struct{}{}
		}
		port := uint16(offset / portRecordSize)
		e.byPort[port], e.byCaller[record.CallerHash][port] = record, struct{}{}
		e.byExpiry = append(e.byExpiry, port)
	}
	slices.SortFunc(e.byExpiry, func(a, b uint16) int { return cmp.Compare(e.byPort[a].ExpiresAt, e.byPort[b].ExpiresAt) })
}

func (e *earlierLeases) getUsage(callerHash uint64) earlierUsage {
	now := time.Now()
	e.mutex.Lock()
	defer e.mutex.Unlock()
	for ; len(e.byExpiry) > 0; e.byExpiry = e.byExpiry[1:] {
		if record := e.byPort[e.byExpiry[0]]; record.isLive(now) {
			break
		}
		e.removePortLocked(e.byExpiry[0])
	}
	usage := earlierUsage{totalCount: len(e.byPort), callerCount: len(e.byCaller[callerHash])}
	for usage.port = range e.byCaller[callerHash] {
		break
	}
	return usage
}

func (e *earlierLeases) removePort(port uint16) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	e.removePortLocked(port)
}

func (e *earlierLeases) removePortLocked(port uint16) {
	delete(e.byCaller[e.byPort[port].CallerHash], port)
	delete(e.byPort, port)
}
