package output

import (
	"encoding/json"
	"strings"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
)

// Message encodes a protobuf message as JSON for scripts. Unlike protojson it
// writes 64-bit integers as numbers and enum values in their short form.
type Message struct{ proto.Message }

// MarshalJSON writes fields in declaration order and omits only absent ones.
func (m Message) MarshalJSON() ([]byte, error) {
	message := m.ProtoReflect()
	encoded := []byte{'{'}
	fields := message.Descriptor().Fields()
	for index := range fields.Len() {
		field := fields.Get(index)
		if field.Message() != nil && field.HasPresence() && !message.Has(field) {
			continue
		}
		value, err := json.Marshal(convertField(field, message.Get(field)))
		if err != nil {
			return nil, err
		}
		if len(encoded) > 1 {
			encoded = append(encoded, ',')
		}
		encoded = append(append(encoded, `"`+field.Name()+`":`...), value...)
	}
	return append(encoded, '}'), nil
}

func convertField(field protoreflect.FieldDescriptor, value protoreflect.Value) any {
	switch {
	case field.IsList():
		elements := make([]any, value.List().Len())
		for index := range elements {
			elements[index] = convertValue(field, value.List().Get(index))
		}
		return elements
	case field.IsMap():
		entries := map[string]any{}
		for key, entry := range value.Map().Range {
			entries[key.String()] = convertValue(field.MapValue(), entry)
		}
		return entries
	}
	return convertValue(field, value)
}

func convertValue(field protoreflect.FieldDescriptor, value protoreflect.Value) any {
	switch field.Kind() {
	case protoreflect.MessageKind:
		return Message{value.Message().Interface()}
	case protoreflect.EnumKind:
		return formatEnumNumber(field.Enum(), value.Enum())
	}
	return value.Interface()
}

// FormatEnum returns the short form of value, such as use_router for ACTION_USE_ROUTER.
func FormatEnum(value protoreflect.Enum) string {
	return formatEnumNumber(value.Descriptor(), value.Number())
}

func formatEnumNumber(enum protoreflect.EnumDescriptor, number protoreflect.EnumNumber) string {
	value := enum.Values().ByNumber(number)
	if value == nil {
		return "unknown"
	}
	zeroName := string(enum.Values().Get(0).Name())
	prefix := zeroName[:strings.LastIndexByte(zeroName, '_')+1]
	return strings.ToLower(strings.TrimPrefix(string(value.Name()), prefix))
}
