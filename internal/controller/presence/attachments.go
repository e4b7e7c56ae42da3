package presence

import (
	"strings"

	"github.com/wirrin-logistics/holdfast/internal/ids"
)

const chunkLength = 256

// address is text that is no object of its own. It has room for any IP address and port.
type address struct {
	length uint8
	text   [47]byte
}

func newAddress(text string) (created address) {
	created.length = uint8(copy(created.text[:], text))
	return created
}

func (a *address) String() string { return strings.ToValidUTF8(string(a.text[:a.length]), "\uFFFD") }

// attachmentLists holds the attachments of each identity, in chunks. With a slice
// for each, the garbage collector would mark millions of objects.
type attachmentLists struct {
	// indexes is a map, because each recovery skips millions of IDs. It only grows.
	indexes map[ids.Identity]int32
	chunks  []*[chunkLength]attachmentList
}

type attachmentList struct {
	identity ids.Identity
	// attachments aliases single while the identity has had only one at a time.
	attachments []attachment
	single      [1]attachment
}

func (l *attachmentLists) at(index int) *attachmentList {
	return &l.chunks[index/chunkLength][index%chunkLength]
}

// find returns the attachments of id, without a copy.
func (l *attachmentLists) find(id ids.Identity) []attachment {
	if index, isFound := l.indexes[id]; isFound {
		return l.at(int(index)).attachments
	}
	return nil
}

func (l *attachmentLists) replace(id ids.Identity, attachments []attachment) {
	if _, isFound := l.indexes[id]; !isFound {
		if len(l.indexes)%chunkLength == 0 {
			l.chunks = append(l.chunks, new([chunkLength]attachmentList))
		}
		added := l.at(len(l.indexes))
		added.identity, added.attachments = id, added.single[:0]
		l.indexes[id] = int32(len(l.indexes))
	}
	list := l.at(int(l.indexes[id]))
	list.attachments = append(list.attachments[:0], attachments...)
}
