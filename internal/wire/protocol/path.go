package protocol

import (
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"github.com/wirrin-logistics/holdfast/internal/ids"
)

// MaxPathLength is the greatest number of routers on a path.
const MaxPathLength = 8

// ErrInvalidPath means that a path is empty, too long, truncated or has a loop.
var ErrInvalidPath = errors.New("invalid path")

// Path is a comparable, loop-free list of routers, source first.
type Path struct {
	routers [MaxPathLength]ids.Router
	length  uint8
}

// Hop is one link of a path, in its direction.
type Hop struct{ From, To ids.Router }

// Pack returns the hop as Status.slow_links lists it.
func (h Hop) Pack() uint64 { return uint64(h.From)<<32 | uint64(h.To) }

// UnpackHop is the inverse of Hop.Pack.
func UnpackHop(packed uint64) Hop { return Hop{ids.Router(packed >> 32), ids.Router(packed)} }

// NewPath returns the path through routers.
func NewPath[ID ~uint32](routers ...ID) (Path, error) {
	var path Path
	if len(routers) == 0 || len(routers) > MaxPathLength {
		return path, fmt.Errorf("%w: length=%d limit=%d", ErrInvalidPath, len(routers), MaxPathLength)
	}
	for index, router := range routers {
		if slices.Contains(routers[:index], router) {
			return Path{}, fmt.Errorf("%w: router %d appears twice", ErrInvalidPath, router)
		}
		path.routers[index] = ids.Router(router)
	}
	path.length = uint8(len(routers))
	return path, nil
}

// ParsePath decodes the path at the start of encoded and returns the rest.
func ParsePath(encoded []byte) (Path, []byte, error) {
	if len(encoded) == 0 || encoded[0] > MaxPathLength || len(encoded) < 1+4*int(encoded[0]) {
		return Path{}, nil, ErrInvalidPath
	}
	var routers [MaxPathLength]ids.Router
	length := int(encoded[0])
	for index := range length {
		routers[index] = ids.Router(binary.BigEndian.Uint32(encoded[1+4*index:]))
	}
	path, err := NewPath(routers[:length]...)
	return path, encoded[1+4*length:], err
}

// Append appends the length and the big-endian router IDs to buffer.
func (p Path) Append(buffer []byte) []byte {
	buffer = append(buffer, p.length)
	for _, router := range p.routers[:p.length] {
		buffer = binary.BigEndian.AppendUint32(buffer, uint32(router))
	}
	return buffer
}

// Len returns the number of routers.
func (p Path) Len() int { return int(p.length) }

// At returns the router at index.
func (p Path) At(index int) ids.Router { return p.routers[index] }

// Source returns the first router.
func (p Path) Source() ids.Router { return p.routers[0] }

// Destination returns the last router of a nonempty path.
func (p Path) Destination() ids.Router { return p.routers[p.length-1] }

// Index returns the index of router, or -1.
func (p Path) Index(router ids.Router) int { return slices.Index(p.routers[:p.length], router) }

// Prefix returns the first length routers.
func (p Path) Prefix(length int) Path {
	clear(p.routers[length:])
	p.length = uint8(length)
	return p
}

// Reverse returns the path from the destination to the source.
func (p Path) Reverse() Path {
	slices.Reverse(p.routers[:p.length])
	return p
}

// IDs returns the routers in protobuf form.
func (p Path) IDs() []uint32 { return ConvertIDs[uint32](p.routers[:p.length]) }

// ConvertIDs returns a copy of source, to or from protobuf form.
func ConvertIDs[To, From ~uint32](source []From) []To {
	converted := make([]To, len(source))
	for index, id := range source {
		converted[index] = To(id)
	}
	return converted
}

func (p Path) String() string { return fmt.Sprint(p.IDs()) }
