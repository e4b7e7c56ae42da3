package manifest

import (
	"bytes"
	"encoding/base64"
	"encoding/json"
	"fmt"
	"io"
	"runtime"
	"slices"
	"strings"

	"go.yaml.in/yaml/v3"
	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/wirrin-logistics/holdfast/internal/controller/store"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
)

// unexportedFields are left out, so that applying an old export can neither
// restore a replaced key nor drain a router again.
var unexportedFields = []string{"public_key", "exchange_key", "jwks", "draining"}

// selfEnrolledField is false in the document of an Object with has_fixed_attributes.
const selfEnrolledField = "self_enrolled"

var ambiguousWords = []string{"y", "n", "yes", "no", "on", "off", "true", "false", "null", "=", "<<"}

// isAmbiguous reports whether a YAML 1.1 reader may take text for a boolean, a number or
// a time. The library quotes only what YAML 1.2 would misread.
func isAmbiguous(text string) bool {
	startsLikeNumber := strings.ContainsAny(text[:min(1, len(text))], "-+.0123456789")
	return startsLikeNumber || slices.ContainsFunc(ambiguousWords, func(word string) bool { return strings.EqualFold(text, word) })
}

// writeDocuments writes the objects that a Selection has chosen as YAML documents that Parse accepts.
// Each starts with "---", so the outputs of several calls may be concatenated.
func writeDocuments(writer io.Writer, separator string, objects []*apiv1.Object) error {
	texts, err := encodeInParallel(objects, func(document *yaml.Node) ([]byte, error) {
		if text, isPlain := appendPlainDocument([]byte(separator), document); isPlain {
			return text, nil
		}
		text := bytes.NewBufferString(separator)
		err := writeYAML(text, document)
		return text.Bytes(), err
	})
	if err == nil {
		_, err = writer.Write(bytes.Join(texts, nil))
	}
	return err
}

// EncodeValues returns the documents of writeDocuments as JSON.
func EncodeValues(objects []*apiv1.Object) ([]json.RawMessage, error) {
	return encodeInParallel(objects, func(document *yaml.Node) (json.RawMessage, error) {
		var fields map[string]any
		if err := document.Decode(&fields); err != nil {
			return nil, err
		}
		return json.Marshal(fields)
	})
}

// encodeInParallel returns the text of the document of each of objects.
func encodeInParallel[Text ~[]byte](objects []*apiv1.Object, formatDocument func(*yaml.Node) (Text, error)) ([]Text, error) {
	var workers errgroup.Group
	texts, workerCount := make([]Text, len(objects)), runtime.GOMAXPROCS(0)
	for worker := range workerCount {
		workers.Go(func() error {
			for index := worker; index < len(objects); index += workerCount {
				document, err := encodeDocument(objects[index])
				if err != nil {
					return err
				}
				text, err := formatDocument(document)
				if err != nil {
					return err
				}
				texts[index] = escapeReplacementCharacter(text)
			}
			return nil
		})
	}
	return texts, workers.Wait()
}

// escapeReplacementCharacter escapes U+FFFD, which Parse takes for a wrong encoding. text has it only in double quotes.
func escapeReplacementCharacter(text []byte) []byte {
	return bytes.ReplaceAll(text, []byte("\ufffd"), []byte(`\ufffd`))
}

// hasPastedValue reports whether checkPastedValue refuses a value in mapping, which encodes a message of type descriptor.
func hasPastedValue(descriptor protoreflect.MessageDescriptor, mapping *yaml.Node) bool {
	for pair := range slices.Chunk(mapping.Content, 2) {
		field, values := descriptor.Fields().ByName(protoreflect.Name(pair[0].Value)), pair[1:]
		if field.IsList() {
			values = pair[1].Content
		}
		for _, value := range values {
			if checkPastedValue(field, value.Value) != nil || field.Message() != nil && hasPastedValue(field.Message(), value) {
				return true
			}
		}
	}
	return false
}

func encodeDocument(object *apiv1.Object) (*yaml.Node, error) {
	kind, body := store.UnwrapObject(object)
	if !slices.Contains(ExportedKinds, kind) {
		return nil, fmt.Errorf("objects of kind %s cannot be exported", store.KindName(kind))
	}
	message := body.ProtoReflect()
	document := encodeMessage(message, unexportedFields)
	// omitProviderClaims has removed the attributes that ID tokens granted.
	if identity := object.GetIdentity(); identity.GetStaff() != nil && len(identity.Attributes) > 0 {
		document.Content = append(document.Content, encodeString(selfEnrolledField), &yaml.Node{Kind: yaml.ScalarNode, Value: "false"})
	}
	if hasPastedValue(message.Descriptor(), document) {
		document.Content = append(document.Content, encodeString(verbatimField), &yaml.Node{Kind: yaml.ScalarNode, Value: "true"})
	}
	document.Content = slices.Insert(document.Content, 0, encodeString("kind"), encodeString(string(message.Descriptor().Name())))
	return document, nil
}

// appendPlainDocument is writeYAML for a document of only plain words and lists of those, as most
// identities are. The library would take most of the time of an export.
func appendPlainDocument(text []byte, document *yaml.Node) (_ []byte, isPlain bool) {
	for pair := range slices.Chunk(document.Content, 2) {
		text = append(append(text, pair[0].Value...), ": "...)
		words, isList := pair[1:], pair[1].Kind == yaml.SequenceNode
		if isList {
			words, text = pair[1].Content, append(text, '[')
		}
		for index, word := range words {
			if !isPlainWord(word) {
				return nil, false
			}
			if index > 0 {
				text = append(text, ", "...)
			}
			text = append(text, word.Value...)
		}
		if isList {
			text = append(text, ']')
		}
		text = append(text, '\n')
	}
	return text, true
}

// isPlainWord relies on encodeString having quoted what YAML reads as another type.
func isPlainWord(node *yaml.Node) bool {
	const plainCharacters = "abcdefghijklmnopqrstuvwxyzABCDEFGHIJKLMNOPQRSTUVWXYZ0123456789-."
	return node.Style == 0 && node.Value != "" && strings.Trim(node.Value, plainCharacters) == ""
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
	if isAmbiguous(text) || strings.ContainsAny(text, "\n\ufffd") {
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
