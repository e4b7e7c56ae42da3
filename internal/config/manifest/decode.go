package manifest

import (
	"encoding/base64"
	"encoding/json"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"go.yaml.in/yaml/v3"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
	"github.com/wirrin-logistics/holdfast/internal/controller/store"
	"github.com/wirrin-logistics/holdfast/internal/system/textfile"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
)

const (
	nullTag = "!!null"
	// verbatimField exempts a document from checkPastedValue.
	verbatimField = "verbatim"
	// maxExpandedNodes bounds what YAML aliases may add to a file.
	maxExpandedNodes = 2_000_000
)

// nameFields lists the fields whose strings are names or attributes.
var nameFields = []protoreflect.Name{"name", "attributes", "names", "any_of", "all_of", "uplinks", "service", "router", "host", "provider"}

// verbatimFields lists the fields that programs write, and whose strings may have any form.
var verbatimFields = []protoreflect.Name{"jwks", "subject"}

// decoder fills protobuf messages from YAML nodes.
type decoder struct {
	file               *textfile.File
	transaction        *apiv1.Transaction
	remainingNodeCount int
	// isVerbatim is the current document's field verbatim.
	isVerbatim bool
}

// entry is one key of a mapping.
type entry struct {
	key, value *yaml.Node
}

// resolveNode follows an alias and checks the node's kind. subject labels the error.
func (d *decoder) resolveNode(node *yaml.Node, kind yaml.Kind, subject string) (*yaml.Node, error) {
	line := node.Line
	if d.remainingNodeCount--; d.remainingNodeCount < 0 {
		return nil, d.file.NewError(line, "aliases expand to more than %d values", maxExpandedNodes)
	}
	if node = followAlias(node); node.Kind != kind {
		expected := map[yaml.Kind]string{yaml.ScalarNode: "a single value", yaml.SequenceNode: "a list, such as [a, b]", yaml.MappingNode: "a mapping of fields"}
		return nil, d.file.NewError(line, "%s must be %s", subject, expected[kind])
	}
	return node, nil
}

func followAlias(node *yaml.Node) *yaml.Node {
	if node.Kind == yaml.AliasNode {
		return node.Alias
	}
	return node
}

func isNull(node *yaml.Node) bool { return node.ShortTag() == nullTag }

func (d *decoder) readEntries(node *yaml.Node, subject string) ([]entry, error) {
	node, err := d.resolveNode(node, yaml.MappingNode, subject)
	if err != nil {
		return nil, err
	}
	entries := make([]entry, 0, len(node.Content)/2)
	lines := map[string]int{}
	for pair := range slices.Chunk(node.Content, 2) {
		key, err := d.resolveNode(pair[0], yaml.ScalarNode, "a field name")
		if err != nil {
			return nil, err
		}
		if line, isRepeated := lines[key.Value]; isRepeated {
			return nil, d.file.NewError(key.Line, "field %.64q repeats line %d; separate documents with ---", key.Value, line)
		}
		lines[key.Value] = key.Line
		entries = append(entries, entry{key, pair[1]})
	}
	return entries, nil
}

// takeEntry removes the named entry and returns its value, or an empty node on line.
func takeEntry(entries *[]entry, name string, line int) *yaml.Node {
	index := slices.IndexFunc(*entries, func(candidate entry) bool { return candidate.key.Value == name })
	if index < 0 {
		return &yaml.Node{Line: line}
	}
	value := followAlias((*entries)[index].value)
	*entries = slices.Delete(*entries, index, index+1)
	return value
}

// decodeDocument accepts an object or a list of objects.
func (d *decoder) decodeDocument(node *yaml.Node) error {
	if node.Kind != yaml.SequenceNode {
		return d.decodeObject(node)
	}
	for _, item := range node.Content {
		if err := d.decodeObject(item); err != nil {
			return err
		}
	}
	return nil
}

func (d *decoder) decodeObject(node *yaml.Node) error {
	entries, err := d.readEntries(node, "a document")
	if err != nil {
		return err
	}
	message, err := d.newMessage(takeEntry(&entries, "kind", node.Line))
	if err != nil {
		return err
	}
	d.isVerbatim = false
	if flag := takeEntry(&entries, verbatimField, node.Line); flag.Kind != 0 && flag.Decode(&d.isVerbatim) != nil {
		return d.file.NewError(flag.Line, "%s is %.64q; expected true or false", verbatimField, flag.Value)
	}
	source := d.file.FormatSource(node.Line)
	if assertion, isAssertion := message.(*apiv1.Assertion); isAssertion {
		expect := takeEntry(&entries, "expect", node.Line)
		if expect.Value != "allow" && expect.Value != "deny" {
			return d.file.NewError(expect.Line, "an Assertion needs expect: allow or expect: deny")
		}
		assertion.Allow, assertion.Source = expect.Value == "allow", source
		d.transaction.Assertions = append(d.transaction.Assertions, assertion)
	} else {
		// A manifest is the whole truth about admin and role, whereas the store would keep an omitted value.
		if identity, isIdentity := message.(*apiv1.Identity); isIdentity {
			identity.Admin = new(false)
			identity.Role = apiv1.Role_ROLE_UNSPECIFIED.Enum()
		}
		object := store.NewObject(message)
		object.Source = source
		// Exports of v0.4.0 hold jwks as a string, so only an operator has written a mapping.
		object.ReplacesJwks = slices.ContainsFunc(entries, func(field entry) bool {
			return field.key.Value == "jwks" && followAlias(field.value).Kind == yaml.MappingNode
		})
		object.HasFixedAttributes = slices.ContainsFunc(entries, deniesSelfEnrollment)
		d.transaction.Puts = append(d.transaction.Puts, object)
	}
	if err := d.decodeFields(message.ProtoReflect(), entries); err != nil {
		return err
	}
	if identity, _ := message.(*apiv1.Identity); identity.GetSelfEnrolled() && (identity.Staff == nil || len(identity.Attributes) > 0) {
		return d.file.NewError(node.Line, "self_enrolled requires staff, and no attributes")
	}
	if count := countOperations(d.transaction); count > MaxObjectCount {
		return d.file.NewError(node.Line, "%v", CheckObjectCount(count, 0))
	} else if isValidationDue(count) {
		return validateManifest(d.transaction)
	}
	return nil
}

// deniesSelfEnrollment reports whether field is `self_enrolled: false`, which an Identity cannot tell from an omitted field.
func deniesSelfEnrollment(field entry) bool {
	if field.key.Value != selfEnrolledField || isNull(field.value) {
		return false
	}
	descriptor := (&apiv1.Identity{}).ProtoReflect().Descriptor().Fields().ByName(selfEnrolledField)
	value, _ := parseScalar(descriptor, followAlias(field.value))
	return value.IsValid() && !value.Bool()
}

func (d *decoder) newMessage(kind *yaml.Node) (proto.Message, error) {
	var names []string
	for _, prototype := range documentTypes {
		name := string(prototype.ProtoReflect().Descriptor().Name())
		if strings.EqualFold(name, kind.Value) {
			return prototype.ProtoReflect().New().Interface(), nil
		}
		names = append(names, name)
	}
	if kind.Value == "" {
		return nil, d.file.NewError(kind.Line, "field kind is missing; expected one of %s", strings.Join(names, ", "))
	}
	return nil, d.file.NewError(kind.Line, "unknown kind %.64q; expected one of %s", kind.Value, strings.Join(names, ", "))
}

func (d *decoder) decodeFields(message protoreflect.Message, entries []entry) error {
	descriptor := message.Descriptor()
	fieldNames := documentFields[descriptor.Name()]
	for _, next := range entries {
		if !slices.Contains(fieldNames, next.key.Value) {
			return d.file.NewError(next.key.Line, "unknown field %.64q in %s; expected one of %s", next.key.Value, descriptor.Name(), strings.Join(fieldNames, ", "))
		}
		if err := d.decodeField(message, descriptor.Fields().ByName(protoreflect.Name(next.key.Value)), next); err != nil {
			return err
		}
	}
	return nil
}

func (d *decoder) decodeField(message protoreflect.Message, field protoreflect.FieldDescriptor, input entry) error {
	if field.Message() != nil && field.Message().Name() == "Selector" {
		message.Mutable(field).Message().Interface().(*apiv1.Selector).Source = d.file.FormatSource(input.key.Line)
	}
	node := followAlias(input.value)
	isEmpty := isNull(node) || node.Kind == yaml.SequenceNode && len(node.Content) == 0
	switch {
	case field.Name() == "ports" && isEmpty:
		return d.file.NewError(input.key.Line, "ports is empty; list at least one, or omit the field to allow every TCP port")
	case field.Name() == "required_claims" && (isEmpty || node.Kind == yaml.MappingNode && len(node.Content) == 0):
		return d.file.NewError(input.key.Line, "required_claims has no value; list at least one claim, or omit the field to admit every account of the issuer")
	case isNull(input.value):
		return nil
	}
	if !field.IsList() {
		value, err := d.decodeValue(field, input.value, func() protoreflect.Value { return message.Mutable(field) })
		if err == nil {
			message.Set(field, value)
		}
		return err
	}
	if field.Name() == "required_claims" && followAlias(input.value).Kind == yaml.MappingNode {
		claims, err := d.readEntries(input.value, string(field.Name()))
		if err != nil {
			return err
		}
		input.value = expandClaims(claims, input.value.Line)
	}
	sequence, err := d.resolveNode(input.value, yaml.SequenceNode, string(field.Name()))
	if err != nil {
		return err
	}
	list := message.Mutable(field).List()
	for _, item := range sequence.Content {
		value, err := d.decodeValue(field, item, list.NewElement)
		if err != nil {
			return err
		}
		list.Append(value)
	}
	return nil
}

func (d *decoder) decodeValue(field protoreflect.FieldDescriptor, node *yaml.Node, newMessage func() protoreflect.Value) (value protoreflect.Value, err error) {
	if field.Message() != nil {
		entries, err := d.readEntries(node, string(field.Name()))
		if err != nil {
			return value, err
		}
		value = newMessage()
		return value, d.decodeFields(value.Message(), entries)
	}
	if field.Name() == "jwks" && node.Kind == yaml.MappingNode {
		return d.decodeKeySet(node)
	}
	if node, err = d.resolveNode(node, yaml.ScalarNode, string(field.Name())); err != nil {
		return value, err
	}
	value, expected := parseScalar(field, node)
	if !value.IsValid() {
		return value, d.file.NewError(node.Line, "%s is %.64q; expected %s", field.Name(), node.Value, expected)
	}
	if slices.Contains(nameFields, field.Name()) {
		if err := store.ValidateName(string(field.Name()), node.Value); err != nil {
			return value, d.file.NewError(node.Line, "%s", apierror.ToProto(err).Message)
		}
	}
	if err := checkPastedValue(field, node.Value); err != nil && !d.isVerbatim {
		return value, d.file.NewError(node.Line, "%v", err)
	}
	return value, nil
}

// checkPastedValue refuses a value that the store accepts, but that a word processor has probably altered.
func checkPastedValue(field protoreflect.FieldDescriptor, value string) error {
	if slices.Contains(nameFields, field.Name()) {
		return CheckPunctuation(string(field.Name()), value)
	}
	// The error omits the value, which may be a secret.
	if err := textfile.CheckPasted(value); err != nil && field.Kind() == protoreflect.StringKind && !slices.Contains(verbatimFields, field.Name()) {
		return fmt.Errorf("%s is invalid: %w", field.Name(), err)
	}
	return nil
}

// parseScalar returns an invalid value and a description of the syntax if node does not fit field.
func parseScalar(field protoreflect.FieldDescriptor, node *yaml.Node) (value protoreflect.Value, expected string) {
	switch field.Kind() {
	case protoreflect.BoolKind:
		var flag bool
		if node.Decode(&flag) == nil {
			value = protoreflect.ValueOfBool(flag)
		}
		return value, "true or false"
	case protoreflect.Uint32Kind:
		if number, err := strconv.ParseUint(node.Value, 10, 32); err == nil {
			value = protoreflect.ValueOfUint32(uint32(number))
		}
		return value, "an integer from 0 to 4294967295"
	case protoreflect.BytesKind:
		if decoded, err := base64.StdEncoding.DecodeString(node.Value); err == nil {
			value = protoreflect.ValueOfBytes(decoded)
		}
		return value, "base64"
	case protoreflect.EnumKind:
		var names []string
		for index := range field.Enum().Values().Len() {
			candidate := field.Enum().Values().Get(index)
			if name := formatEnum(candidate); name != "unspecified" {
				if strings.EqualFold(name, node.Value) {
					value = protoreflect.ValueOfEnum(candidate.Number())
				}
				names = append(names, name)
			}
		}
		return value, "one of " + strings.Join(names, ", ")
	}
	// The text is taken as written, so that 007 and 1e3 stay names.
	if !isNull(node) {
		value = protoreflect.ValueOfString(node.Value)
	}
	return value, "a string"
}

// expandClaims rewrites {hd: a, tid: [b, c]} as a list with one {claim, value} for each value.
func expandClaims(claims []entry, line int) *yaml.Node {
	sequence := &yaml.Node{Kind: yaml.SequenceNode, Line: line}
	for _, claim := range claims {
		values := []*yaml.Node{claim.value}
		if list := claim.value; list.Kind == yaml.SequenceNode && len(list.Content) > 0 {
			values = list.Content
		}
		for _, value := range values {
			fields := []*yaml.Node{encodeString("claim"), claim.key, encodeString("value"), value}
			sequence.Content = append(sequence.Content, &yaml.Node{Kind: yaml.MappingNode, Line: value.Line, Content: fields})
		}
	}
	return sequence
}

// decodeKeySet accepts a JSON Web Key Set that is pasted as a mapping.
func (d *decoder) decodeKeySet(node *yaml.Node) (value protoreflect.Value, err error) {
	var keySet map[string]any
	var encoded []byte
	if err = node.Decode(&keySet); err == nil {
		encoded, err = json.Marshal(keySet)
	}
	if err != nil {
		return value, d.file.NewError(node.Line, "jwks is not a JSON Web Key Set: %v", err)
	}
	return protoreflect.ValueOfString(string(encoded)), nil
}
