package textfile

import "bytes"

// The YAML library builds a whole document before it returns, at about 200
// bytes for each value, so the limits are checked on the text.
const (
	// MaxDocumentValues bounds the values of one YAML document or JSON object.
	MaxDocumentValues     = 1_000_000
	maxDocumentSize       = 32 << 20
	maxDocumentCount      = 1 << 23
	maxEmptyDocumentCount = 1 << 20
)

// checkDocumentLimits counts the indicators that can start a YAML value. Each
// starts at most two. Those in strings and comments count too.
func (f *File) checkDocumentLimits() error {
	var start, valueCount, documentCount, emptyCount int
	for offset, character := range f.Text {
		switch character {
		case ',', ':', '[', '{', '?', '#':
			valueCount++
		case '-':
			rest := f.Text[offset:]
			if startsWithToken(rest, "-") {
				valueCount++
			} else if (offset == 0 || f.Text[offset-1] == '\n') && startsWithToken(rest, "---") {
				// The last dash of the previous marker has counted as a value.
				if start = offset; valueCount <= 1 {
					emptyCount++
				}
				valueCount = 0
				documentCount++
			}
		}
		switch {
		case valueCount > MaxDocumentValues || offset-start > maxDocumentSize:
			return f.NewError(f.FindLine(start), "the YAML document exceeds the limit of %d values or %d MiB; separate objects with ---", MaxDocumentValues, maxDocumentSize>>20)
		case documentCount > maxDocumentCount || emptyCount > maxEmptyDocumentCount:
			return f.NewError(f.FindLine(start), "the file exceeds the limit of %d YAML documents, or %d empty ones", maxDocumentCount, maxEmptyDocumentCount)
		}
	}
	return nil
}

// startsWithToken reports whether text starts with token, and no visible ASCII character follows.
func startsWithToken(text []byte, token string) bool {
	rest, found := bytes.CutPrefix(text, []byte(token))
	return found && (len(rest) == 0 || rest[0] <= ' ' || rest[0] > '~')
}
