package manifest

import (
	"bufio"
	"encoding/base64"
	"fmt"
	"io"
	"regexp"
	"slices"

	"go.yaml.in/yaml/v3"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/wirrin-logistics/holdfast/internal/controller/store"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
)

// unexportedFields are left out, so that applying an old export can neither
// restore a replaced key nor drain a router again.
var unexportedFields = []string{"public_key", "exchange_key", "draining"}

// ambiguousScalar matches what a YAML 1.1 reader may take for a boolean, a number or
// a time. The library quotes only what YAML 1.2 would misread.
var ambiguousScalar = regexp.MustCompile(`^(?i:y|n|yes|no|on|off|true|false|null|=|<<)$|^[-+.0-9]`)

// Export writes objects as YAML documents that Parse accepts. Each starts with
// "---", so the outputs of several calls may be concatenated.
func Export(writer io.Writer, objects []*apiv1.Object) error {
	buffered := bufio.NewWriter(writer)
	for _, object := range objects {
		document, err := encodeDocument(object)
		if err != nil {
			return err
		}
		fmt.Fprintln(buffered, "---")
		if err := writeYAML(buffered, document); err != nil {
			return err
		}
	}
	return buffered.Flush()
}

// ExportValues returns the documents of Export as values for a JSON encoder.
func ExportValues(objects []*apiv1.Object) ([]map[string]any, error) {
	values := make([]map[string]any, len(objects))
	for index, object := range objects {
		document, err := encodeDocument(object)
		if err != nil {
			return nil, err
		}
		if err := document.Decode(&values[index]); err != nil {
			return nil, err
		}
	}
	return values, nil
}

func encodeDocument(object *apiv1.Object) (*yaml.Node, error) {
	kind, body := store.UnwrapObject(object)
	if !slices.Contains(ExportedKinds, kind) {
		return nil, fmt.Errorf("objects of kind %s cannot be exported", store.KindName(kind))
	}
	message := body.ProtoReflect()
	document := encodeMessage(message, unexportedFields)
	document.Content = slices.Insert(document.Content, 0, encodeString("kind"), encodeString(string(message.Descriptor().Name())))
	return document, nil
}

func writeYAML(writer io.Writer, node *yaml.Node) error {
	encoder := yaml.NewEncoder(writer)
	encoder.SetIndent(2)
	if err := encoder.Encode(node); err != nil {
		return err
	}
	return encoder.Close()
}

func encodeString(text string) *yaml.Node {
	node := &yaml.Node{Kind: yaml.ScalarNode, Tag: "!!str", Value: text}
	if ambiguousScalar.MatchString(text) {
		node.Style = yaml.DoubleQuotedStyle
	}
	return node
}

// encodeMessage returns a mapping of the document fields that are set.
func encodeMessage(message protoreflect.Message, omittedFields []string) *yaml.Node {
	mapping := &yaml.Node{Kind: yaml.MappingNode}
	for _, name := range documentFields[message.Descriptor().Name()] {
		if value := encodeField(message, name); value != nil && !slices.Contains(omittedFields, name) {
			mapping.Content = append(mapping.Content, encodeString(name), value)
		}
	}
	return mapping
}

// encodeField returns nil if the field is not set.
func encodeField(message protoreflect.Message, name string) *yaml.Node {
	field := message.Descriptor().Fields().ByName(protoreflect.Name(name))
	if !message.Has(field) || field.Enum() != nil && !field.IsList() && message.Get(field).Enum() == 0 {
		return nil
	}
	if !field.IsList() {
		return encodeValue(field, message.Get(field))
	}
	list, sequence := message.Get(field).List(), &yaml.Node{Kind: yaml.SequenceNode}
	if field.Message() == nil {
		sequence.Style = yaml.FlowStyle
	}
	for index := range list.Len() {
		sequence.Content = append(sequence.Content, encodeValue(field, list.Get(index)))
	}
	return sequence
}

func encodeValue(field protoreflect.FieldDescriptor, value protoreflect.Value) *yaml.Node {
	switch field.Kind() {
	case protoreflect.MessageKind:
		mapping := encodeMessage(value.Message(), nil)
		mapping.Style = yaml.FlowStyle
		return mapping
	case protoreflect.StringKind:
		return encodeString(value.String())
	case protoreflect.BytesKind:
		return encodeString(base64.StdEncoding.EncodeToString(value.Bytes()))
	case protoreflect.EnumKind:
		if known := field.Enum().Values().ByNumber(value.Enum()); known != nil {
			return encodeString(formatEnum(known))
		}
	}
	return &yaml.Node{Kind: yaml.ScalarNode, Value: value.String()}
}
