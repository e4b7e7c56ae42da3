package textfile

import (
	"bytes"
	"regexp"
	"slices"
	"unicode/utf8"

	"go.yaml.in/yaml/v3"
)

var (
	// coreTags lists the tags that only restate what a node of each kind is.
	coreTags = map[yaml.Kind][]string{
		yaml.ScalarNode:   {"!!str", "!!int", "!!float", "!!bool"},
		yaml.SequenceNode: {"!!seq"},
		yaml.MappingNode:  {"!!map"},
	}
	// bareTag matches the non-specific tag "!", of which the YAML library leaves no trace in a node.
	bareTag = regexp.MustCompile(`^(&[\w-]+(\s|#.*)+)?!(<!>)?([\s,\]}]|$)`)
)

// tagChecker refuses the YAML tags that decoding would ignore. It visits nodes in the order of the text.
type tagChecker struct {
	file *File
	// hasTags is false if the text cannot have a tag.
	hasTags bool
	// line and column are the library's position of file.Text[offset].
	offset, line, column int
}

func newTagChecker(file *File) *tagChecker {
	return &tagChecker{file: file, hasTags: bytes.ContainsRune(file.Text, '!'), line: 1, column: 1}
}

func (c *tagChecker) checkNode(node *yaml.Node) error {
	if !c.hasTags {
		return nil
	}
	if tag := c.findUnsupportedTag(node); tag != "" {
		return c.file.NewError(node.Line, "YAML tag %.64q is not supported; remove it, or quote a value that starts with !", tag)
	}
	for _, child := range node.Content {
		if err := c.checkNode(child); err != nil {
			return err
		}
	}
	return nil
}

func (c *tagChecker) findUnsupportedTag(node *yaml.Node) string {
	if node.Style&yaml.TaggedStyle == 0 {
		if bareTag.Match(c.seekNode(node)) {
			return "!"
		}
		return ""
	}
	isNull := node.Tag == "!!null" && node.Kind == yaml.ScalarNode && slices.Contains([]string{"", "~", "null"}, node.Value)
	if isNull || slices.Contains(coreTags[node.Kind], node.Tag) {
		return ""
	}
	return node.Tag
}

// seekNode returns the text from the start of node.
func (c *tagChecker) seekNode(node *yaml.Node) []byte {
	for c.offset < len(c.file.Text) && (c.line < node.Line || c.line == node.Line && c.column < node.Column) {
		character, size := utf8.DecodeRune(c.file.Text[c.offset:])
		c.offset += size
		c.column++
		switch character {
		case '\n', '\u0085', '\u2028', '\u2029':
			c.line, c.column = c.line+1, 1
		}
	}
	return c.file.Text[c.offset:]
}
