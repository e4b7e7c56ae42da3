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

// attachmentLists holds a linked list for each identity, in chunks. With a slice
// for each, the garbage collector would mark millions of objects.
type attachmentLists struct {
	// heads holds the position of each first node. It is a map, because each recovery skips millions of IDs.
	heads map[ids.Identity]position
	// identities lists the keys of heads, and only grows.
	identities []ids.Identity
	chunks     []*[chunkLength]listNode
	// lastPosition is the greatest that has been used, and firstFree starts the list of those that no longer are.
	lastPosition, firstFree position
}

// position is the index of a node in all chunks. 0 ends a list.
type position uint32

type listNode struct {
	attachment
	next position
}

func (l *attachmentLists) getNode(at position) *listNode {
	return &l.chunks[at/chunkLength][at%chunkLength]
}

// appendList appends a copy of the attachments of id to buffer.
func (l *attachmentLists) appendList(buffer []attachment, id ids.Identity) []attachment {
	for at := l.heads[id]; at != 0; at = l.getNode(at).next {
		buffer = append(buffer, l.getNode(at).attachment)
	}
	return buffer
}

// replaceList requires at least one attachment.
func (l *attachmentLists) replaceList(id ids.Identity, attachments []attachment) {
	head := l.heads[id]
	if head == 0 {
		l.identities = append(l.identities, id)
	}
	for head != 0 {
		freed, next := l.getNode(head), l.getNode(head).next
		*freed = listNode{next: l.firstFree}
		l.firstFree = head
		head = next
	}
	for i := len(attachments) - 1; i >= 0; i-- {
		at := l.allocateNode()
		*l.getNode(at) = listNode{attachments[i], head}
		head = at
	}
	l.heads[id] = head
}

func (l *attachmentLists) allocateNode() position {
	if free := l.firstFree; free != 0 {
		l.firstFree = l.getNode(free).next
		return free
	}
	if l.lastPosition++; int(l.lastPosition/chunkLength) == len(l.chunks) {
		l.chunks = append(l.chunks, new([chunkLength]listNode))
	}
	return l.lastPosition
}
