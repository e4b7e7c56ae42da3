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

	"github.com/wirrin-logistics/holdfast/internal/textfile"
)

const maxJSONDepth = 32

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

// checkJSONSyntax checks a sequence of values, and returns the offset of the first error.
func checkJSONSyntax(data []byte) (offset int, err error) {
	for decoder := json.NewDecoder(bytes.NewReader(data)); err == nil; {
		err = decoder.Decode(new(json.RawMessage))
	}
	if errors.Is(err, io.EOF) {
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
	data []byte
	// line is the line number of data[offset].
	offset, line int
}

func readJSON(file *textfile.File, visit func(*yaml.Node) error) error {
	if offset, err := checkJSONSyntax(file.Text); err != nil {
		return file.NewError(file.FindLine(offset), "invalid JSON: %v", err)
	}
	reader := &jsonReader{Decoder: json.NewDecoder(bytes.NewReader(file.Text)), data: file.Text, line: 1}
	reader.UseNumber()
	for reader.More() {
		node, err := reader.readNode(0)
		if err != nil {
			return file.NewError(reader.line, "invalid JSON: %v", err)
		}
		if err := visit(node); err != nil {
			return err
		}
	}
	return nil
}

func (r *jsonReader) readNode(depth int) (*yaml.Node, error) {
	if depth > maxJSONDepth {
		return nil, fmt.Errorf("nesting exceeds depth=%d", maxJSONDepth)
	}
	token, err := r.Token()
	if err != nil {
		return nil, err
	}
	end := int(r.InputOffset())
	r.offset, r.line = end, r.line+bytes.Count(r.data[r.offset:end], []byte("\n"))
	node := &yaml.Node{Kind: yaml.ScalarNode, Line: r.line}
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
			child, err := r.readNode(depth + 1)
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
