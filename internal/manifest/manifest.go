// Package manifest reads and writes the files in which users describe the
// configuration: YAML or JSON documents, and CSV lists of identities.
package manifest

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"regexp"
	"strconv"
	"strings"
	"unicode/utf8"

	"go.yaml.in/yaml/v3"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"github.com/wirrin-logistics/holdfast/internal/apierror"
	"github.com/wirrin-logistics/holdfast/internal/controller/store"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
)

// MaxFileSize bounds a manifest or a CSV file, in bytes.
const MaxFileSize = 256 << 20

// Parse returns the transaction that puts the objects of a YAML or JSON file and
// checks its assertions. Errors are INVALID_ARGUMENT and start with FILE:LINE.
// Dangling names are found when the transaction is applied, or by Check.
func Parse(fileName string, data []byte) (*apiv1.Transaction, error) {
	file := sourceFile(strings.ToValidUTF8(fileName, "?"))
	data, err := file.decodeText(data)
	if err != nil {
		return nil, err
	}
	if offset := findInvalidByte(data); offset >= 0 {
		return nil, file.newError(countLines(data[:offset]), "byte 0x%02x is not text; save the file as UTF-8", data[offset])
	}
	decoder := &decoder{file: file, transaction: &apiv1.Transaction{}, remainingNodeCount: maxExpandedNodes + len(data)}
	if isJSON(fileName, data) {
		err = file.readJSON(data, decoder.decodeDocument)
	} else {
		err = file.readYAML(data, decoder.decodeDocument)
	}
	if err != nil {
		return nil, err
	}
	if len(decoder.transaction.Puts)+len(decoder.transaction.Assertions) == 0 {
		return nil, file.newError(1, "the file defines no object")
	}
	if err := store.Validate(decoder.transaction); err != nil {
		return nil, err
	}
	return decoder.transaction, nil
}

// Check resolves the names and runs the assertions of transaction offline, against its own objects alone.
func Check(transaction *apiv1.Transaction) error {
	_, err := store.Empty().DryRun(transaction)
	return err
}

// sourceFile is the name of the file that is being read.
type sourceFile string

func (f sourceFile) formatSource(line int) string { return string(f) + ":" + strconv.Itoa(line) }

func (f sourceFile) newError(line int, format string, arguments ...any) error {
	return apierror.New(apierror.InvalidArgument, "%s: %s", f.formatSource(line), fmt.Sprintf(format, arguments...))
}

// decodeText converts UTF-16 to UTF-8, drops the byte order mark, and turns each line ending into LF.
func (f sourceFile) decodeText(data []byte) ([]byte, error) {
	if len(data) > MaxFileSize {
		return nil, f.newError(1, "file size=%d exceeds limit=%d", len(data), MaxFileSize)
	}
	text, _, err := transform.Bytes(unicode.BOMOverride(transform.Nop), data)
	if err != nil {
		return nil, f.newError(1, "decode text: %v", err)
	}
	for _, lineEnding := range []string{"\r\n", "\r"} {
		text = bytes.ReplaceAll(text, []byte(lineEnding), []byte("\n"))
	}
	return text, nil
}

// findInvalidByte returns the offset of the first control character or invalid
// UTF-8 sequence, or -1. The YAML library reports those without a line.
func findInvalidByte(data []byte) int {
	return bytes.IndexFunc(data, func(character rune) bool {
		return character == utf8.RuneError || character < ' ' && character != '\n' && character != '\t'
	})
}

// countLines returns the line number of the position that follows prefix.
func countLines(prefix []byte) int { return 1 + bytes.Count(prefix, []byte("\n")) }

var yamlErrorPattern = regexp.MustCompile(`(?s)^(?:yaml: )?(?:line (\d+): )?(.*)$`)

func (f sourceFile) readYAML(data []byte, visit func(*yaml.Node) error) error {
	parser := yaml.NewDecoder(bytes.NewReader(data))
	for line := 1; ; {
		var document yaml.Node
		err := parser.Decode(&document)
		if errors.Is(err, io.EOF) {
			return nil
		}
		if err != nil {
			match := yamlErrorPattern.FindStringSubmatch(err.Error())
			if reportedLine, err := strconv.Atoi(match[1]); err == nil {
				line = reportedLine
			}
			return f.newError(line, "invalid YAML: %s", match[2])
		}
		line = document.Line
		if err := visit(document.Content[0]); err != nil {
			return err
		}
	}
}
