package atomicfile

import (
	"bytes"
	"crypto/sha256"
	"encoding/base64"
	"fmt"
)

// An overwrite first appends a redo record to the file:
//
//	old content | endMarker | newlines | base64 of the new content | " " | its SHA-256 | "\n"
//
// The record is inside the file, because the directory of a mount point may not outlive its container.
const (
	endMarker = "\n# holdfast redo record 1\n"
	// blockSize keeps the record out of the blocks that the new content overwrites.
	blockSize = 4096
)

// encodeRecord returns the bytes that follow an endMarker that ends at markerEnd.
func encodeRecord(markerEnd int, content []byte) []byte {
	lineStart := (max(markerEnd, len(content))/blockSize + 2) * blockSize
	record := bytes.Repeat([]byte("\n"), lineStart-markerEnd)
	return fmt.Appendf(record, "%s %x\n", base64.StdEncoding.EncodeToString(content), sha256.Sum256(content))
}

// recoverContent returns the content of a complete record, or else what precedes an incomplete one.
// A power loss that tears endMarker itself leaves its fragment after the old content. PEM ignores that.
func recoverContent(stored []byte) []byte {
	lines, isTerminated := bytes.CutSuffix(stored, []byte("\n"))
	encoded, digest, _ := bytes.Cut(lines[bytes.LastIndexByte(lines, '\n')+1:], []byte(" "))
	if isTerminated && len(digest) == 2*sha256.Size {
		content, err := base64.StdEncoding.AppendDecode(nil, encoded)
		if err == nil && string(digest) == fmt.Sprintf("%x", sha256.Sum256(content)) {
			return content
		}
	}
	if end := bytes.LastIndex(stored, []byte(endMarker)); end >= 0 {
		return stored[:end]
	}
	return stored
}
