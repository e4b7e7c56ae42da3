// Package textfile decodes the files that users write. Errors are
// INVALID_ARGUMENT and start with FILE:LINE.
package textfile

import (
	"bytes"
	"fmt"
	"strconv"
	"strings"
	"unicode/utf8"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
)

// File is a named text.
type File struct {
	name string
	// Text has no byte order mark, and LF as its only line ending.
	Text []byte
}

// Decode accepts UTF-8, and UTF-16 with a byte order mark. It keeps invalid UTF-8.
func Decode(name string, content []byte) (*File, error) {
	file := &File{name: strings.ToValidUTF8(name, "?")}
	text := content
	// Text that starts with an ASCII character has no byte order mark, and needs no copy.
	if len(content) > 0 && content[0] >= utf8.RuneSelf {
		var err error
		if text, _, err = transform.Bytes(unicode.BOMOverride(transform.Nop), content); err != nil {
			return nil, file.NewError(1, "decode text: %v", err)
		}
	}
	for _, lineEnding := range [][]byte{[]byte("\r\n"), []byte("\r")} {
		if bytes.Contains(text, lineEnding) {
			text = bytes.ReplaceAll(text, lineEnding, []byte("\n"))
		}
	}
	file.Text = text
	return file, nil
}

// FormatSource returns FILE:LINE.
func (f *File) FormatSource(line int) string { return f.name + ":" + strconv.Itoa(line) }

// NewError returns an error about the given line.
func (f *File) NewError(line int, format string, arguments ...any) error {
	return apierror.New(apierror.InvalidArgument, "%s: %s", f.FormatSource(line), fmt.Sprintf(format, arguments...))
}

// FindLine returns the line number of Text[offset].
func (f *File) FindLine(offset int) int { return 1 + bytes.Count(f.Text[:offset], []byte("\n")) }

// CheckCharacters refuses control characters and invalid UTF-8, which the YAML library reports without a line.
func (f *File) CheckCharacters() error {
	offset := bytes.IndexFunc(f.Text, func(character rune) bool {
		return character == utf8.RuneError || character < ' ' && character != '\n' && character != '\t'
	})
	if offset >= 0 {
		return f.NewError(f.FindLine(offset), "byte 0x%02x is not text; save the file as UTF-8", f.Text[offset])
	}
	return nil
}
