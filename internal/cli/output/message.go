package output

import (
	"encoding/json"
	"strings"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
)

// Object encodes the fields of protobuf messages as one JSON object. Unlike
// protojson it writes 64-bit integers as numbers and enum values in short form.
type Object []proto.Message

// MarshalJSON writes fields in declaration order and omits only absent messages.
func (o Object) MarshalJSON() ([]byte, error) { return o.encodeFields(false) }

// SparseObject is an Object whose absent optional scalars mean "unknown".
type SparseObject Object

// MarshalJSON also omits absent optional scalars.
func (o SparseObject) MarshalJSON() ([]byte, error) { return Object(o).encodeFields(true) }

func (o Object) encodeFields(omitsAbsentScalars bool) ([]byte, error) {
	encoded := []byte{'{'}
	for _, part := range o {
		message := part.ProtoReflect()
		fields := message.Descriptor().Fields()
		for index := range fields.Len() {
			field := fields.Get(index)
			if (omitsAbsentScalars || field.Message() != nil) && field.HasPresence() && !message.Has(field) {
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
	}
	return append(encoded, '}'), nil
}

func convertField(field protoreflect.FieldDescriptor, value protoreflect.Value) any {
	if !field.IsList() {
		return convertValue(field, value)
	}
	elements := make([]any, value.List().Len())
	for index := range elements {
		elements[index] = convertValue(field, value.List().Get(index))
	}
	return elements
}

func convertValue(field protoreflect.FieldDescriptor, value protoreflect.Value) any {
	switch field.Kind() {
	case protoreflect.MessageKind:
		return Object{value.Message().Interface()}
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
