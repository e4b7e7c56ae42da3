package accesslog

import (
	"bytes"
	"fmt"
	"strings"

	"github.com/wirrin-logistics/holdfast/internal/wire/protocol"
)

// FormatUnresolved returns the stored form of an object whose name the controller does not know. A
// Filter finds it by the name that has nameHash. No valid name contains # or /.
func FormatUnresolved(id, nameHash uint32) string {
	return fmt.Sprintf("#%d%s", id, formatHashKey(nameHash))
}

// ParseUnresolved is the inverse of FormatUnresolved.
func ParseUnresolved(text string) (id, nameHash uint32, isUnresolved bool) {
	if !strings.HasPrefix(text, "#") {
		return 0, 0, false
	}
	_, err := fmt.Sscanf(text, "#%d/%x", &id, &nameHash)
	return id, nameHash, err == nil
}

func formatHashKey(nameHash uint32) string { return fmt.Sprintf("/%08x", nameHash) }

// formatSubjectHash returns the key of the records that hold f.Subject unresolved.
func (f *Filter) formatSubjectHash() string { return formatHashKey(protocol.HashName(f.Subject)) }

// getSubjectKey returns name, or the hash key of an unresolved one.
func getSubjectKey(name []byte) []byte {
	if len(name) == 0 || name[0] != '#' {
		return name
	}
	return name[max(bytes.IndexByte(name, '/'), 0):]
}

// isSubject takes a result of getSubjectKey.
func (f *Filter) isSubject(key []byte) bool {
	return string(key) == f.Subject || len(key) > 0 && key[0] == '/' && string(key) == f.formatSubjectHash()
}
