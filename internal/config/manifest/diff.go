package manifest

import (
	"bufio"
	"cmp"
	"fmt"
	"io"
	"strconv"
	"strings"

	"go.yaml.in/yaml/v3"

	"github.com/wirrin-logistics/holdfast/internal/controller/store"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
)

// WriteDiff writes a line for each created (+), deleted (-) or updated (~)
// object, followed by the old and new values of the fields that differ.
func WriteDiff(writer io.Writer, changes []*apiv1.Change) error {
	buffered := bufio.NewWriter(writer)
	formatter := fieldFormatter{}
	for _, change := range changes {
		marker := "~"
		if change.Before == nil {
			marker = "+"
		} else if change.After == nil {
			marker = "-"
		}
		fmt.Fprintf(buffered, "%s %s %s\n", marker, store.KindName(change.Kind), change.Name)
		if err := formatter.writeFieldChanges(buffered, change); err != nil {
			return err
		}
	}
	return buffered.Flush()
}

// fieldFormatter caches the text of fields whose values are scalars or lists of
// scalars. A bulk change repeats few values, and a YAML encoder is slow to create.
type fieldFormatter map[string]string

func (f fieldFormatter) writeFieldChanges(writer io.Writer, change *apiv1.Change) error {
	_, body := store.UnwrapObject(cmp.Or(change.Before, change.After))
	if body == nil {
		return nil
	}
	for _, name := range documentFields[body.ProtoReflect().Descriptor().Name()] {
		if name == "name" {
			continue
		}
		before, beforeError := f.formatField(change.Before, name)
		after, afterError := f.formatField(change.After, name)
		if err := cmp.Or(beforeError, afterError); err != nil {
			return err
		}
		if before == after {
			continue
		}
		for line := range strings.Lines(before) {
			fmt.Fprint(writer, "    - ", line)
		}
		for line := range strings.Lines(after) {
			fmt.Fprint(writer, "    + ", line)
		}
	}
	return nil
}

// formatField returns the field as YAML, or "" if object is nil or the field is not set.
func (f fieldFormatter) formatField(object *apiv1.Object, name string) (string, error) {
	_, body := store.UnwrapObject(object)
	if body == nil {
		return "", nil
	}
	value := encodeField(body.ProtoReflect(), name)
	if value == nil {
		return "", nil
	}
	key := fmt.Sprintf("%s %s %q", name, value.Tag, value.Value)
	isCacheable := value.Kind != yaml.MappingNode
	for _, item := range value.Content {
		key += strconv.Quote(item.Value)
		isCacheable = isCacheable && item.Kind == yaml.ScalarNode
	}
	if text, found := f[key]; found && isCacheable {
		return text, nil
	}
	var text strings.Builder
	err := writeYAML(&text, &yaml.Node{Kind: yaml.MappingNode, Content: []*yaml.Node{encodeString(name), value}})
	if isCacheable {
		f[key] = text.String()
	}
	return text.String(), err
}
