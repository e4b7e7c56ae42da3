package manifest

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"path/filepath"
	"strings"

	"go.yaml.in/yaml/v3"

	"github.com/wirrin-logistics/holdfast/internal/system/textfile"
)

const (
	maxJSONDepth = 32
	// syntaxCheckSize is the length of the prefix whose syntax is checked before decoding.
	syntaxCheckSize = 1 << 20
)

// isJSON reports whether to use the JSON parser. YAML is almost a superset of JSON,
// but it lacks concatenated values and surrogate escapes.
func isJSON(fileName string, data []byte) bool {
	// A slash starts a comment, which only the JSON parser names as the error.
	if trimmed := bytes.TrimSpace(data); len(trimmed) == 0 || !strings.ContainsRune("{[/", rune(trimmed[0])) {
		return false
	}
	if strings.EqualFold(filepath.Ext(fileName), ".json") {
		return true
	}
	_, err := checkJSONSyntax(data)
	return err == nil
}

// checkJSONSyntax checks the start of a sequence of values, and returns the offset of the first error.
func checkJSONSyntax(data []byte) (offset int, err error) {
	isTruncated := len(data) > syntaxCheckSize
	data = data[:min(len(data), syntaxCheckSize)]
	for decoder := json.NewDecoder(bytes.NewReader(data)); err == nil; {
		err = decoder.Decode(new(json.RawMessage))
	}
	if errors.Is(err, io.EOF) || isTruncated && errors.Is(err, io.ErrUnexpectedEOF) {
		return 0, nil
	}
	if syntaxError, ok := errors.AsType[*json.SyntaxError](err); ok {
		data = data[:min(int(syntaxError.Offset), len(data))]
	}
	return len(bytes.TrimRight(data, " \t\n")), err
}

// jsonReader builds YAML nodes, so that one decoder serves both formats.
type jsonReader struct {
	*json.Decoder
	file *textfile.File
	// line is the line number of file.Text[offset].
	offset, line int
	// valueCount counts the values of the current object.
	valueCount int
}

// readJSON calls visit for each top-level value but null, and for each element
// of a top-level array. It holds one of them in memory at a time.
func readJSON(file *textfile.File, visit func(*yaml.Node) error) error {
	if offset, err := checkJSONSyntax(file.Text); err != nil {
		return file.NewError(file.FindLine(offset), "invalid JSON: %v", err)
	}
	reader := &jsonReader{Decoder: json.NewDecoder(bytes.NewReader(file.Text)), file: file, line: 1}
	reader.UseNumber()
	isInArray := false
	// One array of objects takes two more steps than it has objects.
	for range MaxObjectCount + 3 {
		token, err := reader.Token()
		switch {
		case errors.Is(err, io.EOF) && !isInArray:
			return nil
		case err != nil:
			return reader.newSyntaxError(err)
		case token == json.Delim('[') && !isInArray, token == json.Delim(']'):
			isInArray = !isInArray
		case token != nil || isInArray:
			reader.valueCount = 0
			node, err := reader.readNode(token, 0)
			if err != nil {
				return reader.newSyntaxError(err)
			}
			if err := visit(node); err != nil {
				return err
			}
		}
	}
	return file.NewError(reader.advanceLine(), "the file exceeds the limit of %d objects", MaxObjectCount)
}

func (r *jsonReader) newSyntaxError(err error) error {
	return r.file.NewError(r.advanceLine(), "invalid JSON: %v", err)
}

// advanceLine returns the line on which the last token ends.
func (r *jsonReader) advanceLine() int {
	end := int(r.InputOffset())
	r.line += bytes.Count(r.file.Text[r.offset:end], []byte("\n"))
	r.offset = end
	return r.line
}

// readNode reads the value that starts with token.
func (r *jsonReader) readNode(token json.Token, depth int) (_ *yaml.Node, err error) {
	if depth > maxJSONDepth {
		return nil, fmt.Errorf("nesting exceeds depth=%d", maxJSONDepth)
	}
	if r.valueCount++; r.valueCount > textfile.MaxDocumentValues {
		return nil, fmt.Errorf("an object exceeds the limit of %d values", textfile.MaxDocumentValues)
	}
	node := &yaml.Node{Kind: yaml.ScalarNode, Line: r.advanceLine()}
	switch token := token.(type) {
	case string:
		node.Tag, node.Value = "!!str", token
	case nil:
		node.Tag = nullTag
	case json.Delim:
		if node.Kind = yaml.SequenceNode; token == '{' {
			node.Kind = yaml.MappingNode
		}
		for r.More() {
			next, err := r.Token()
			if err != nil {
				return nil, err
			}
			child, err := r.readNode(next, depth+1)
			if err != nil {
				return nil, err
			}
			node.Content = append(node.Content, child)
		}
		_, err = r.Token()
	default:
		node.Value = fmt.Sprint(token)
	}
	return node, err
}
