package directory

import (
	"cmp"
	"iter"
	"slices"
)

// maxChunkLength bounds what an insertion moves. In one slice of 40,000 routers, that would cost each connect 50 µs.
const maxChunkLength = 256

// list is a sorted set. The zero value is empty.
type list struct {
	// No chunk is empty.
	chunks [][]position
	length int
}

// search returns where the least position from target on is, or would be inserted. chunkIndex is 0 if there is no chunk.
func (l *list) search(target position) (chunkIndex, index int, isFound bool) {
	if len(l.chunks) == 0 {
		return 0, 0, false
	}
	chunkIndex, _ = slices.BinarySearchFunc(l.chunks[:len(l.chunks)-1], target, func(chunk []position, target position) int { return cmp.Compare(chunk[len(chunk)-1], target) })
	index, isFound = slices.BinarySearch(l.chunks[chunkIndex], target)
	return chunkIndex, index, isFound
}

func (l *list) add(added position) {
	chunkIndex, index, isFound := l.search(added)
	if isFound {
		return
	}
	if l.length++; len(l.chunks) == 0 {
		l.chunks = make([][]position, 1)
	}
	chunk := slices.Insert(l.chunks[chunkIndex], index, added)
	if l.chunks[chunkIndex] = chunk; len(chunk) > maxChunkLength {
		l.chunks = slices.Replace(l.chunks, chunkIndex, chunkIndex+1, chunk[:maxChunkLength/2], slices.Clone(chunk[maxChunkLength/2:]))
	}
}

func (l *list) remove(removed position) {
	chunkIndex, index, isFound := l.search(removed)
	if !isFound {
		return
	}
	l.length--
	if l.chunks[chunkIndex] = slices.Delete(l.chunks[chunkIndex], index, index+1); len(l.chunks[chunkIndex]) == 0 {
		l.chunks = slices.Delete(l.chunks, chunkIndex, chunkIndex+1)
	}
}

// ascend yields the positions of each range in turn. A range includes its first element, and excludes its second.
func (l *list) ascend(ranges ...[2]position) iter.Seq[position] {
	return func(yield func(position) bool) {
		for _, bounds := range ranges {
			chunkIndex, index, _ := l.search(bounds[0])
		chunks:
			for _, chunk := range l.chunks[chunkIndex:] {
				for _, each := range chunk[index:] {
					if each >= bounds[1] {
						break chunks
					}
					if !yield(each) {
						return
					}
				}
				index = 0
			}
		}
	}
}
