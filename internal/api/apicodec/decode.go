package apicodec

import (
	"errors"
	"fmt"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/reflect/protoreflect"
)

// An empty message takes 2 bytes on the wire and up to 200 when decoded, so a
// request's size does not bound its memory. These counts do.
const (
	maxMessageCount = 2_100_000
	maxElementCount = 6_000_000
	maxMessageDepth = 32
)

// valueCounts describes an encoded request.
type valueCounts struct {
	messageCount int
	// elementCount is the sum of the lengths of all lists.
	elementCount int
}

func (c *valueCounts) checkLimits() error {
	if c.messageCount > maxMessageCount || c.elementCount > maxElementCount {
		return fmt.Errorf("the request exceeds the limit of %d messages or %d list elements", maxMessageCount, maxElementCount)
	}
	return nil
}

// CheckJSONCounts refuses a JSON request with too many values, without decoding it.
func CheckJSONCounts(content []byte) error {
	var counts valueCounts
	isInString := false
	for offset := 0; offset < len(content); offset++ {
		switch character := content[offset]; {
		case character == '"':
			isInString = !isInString
		case isInString:
			if character == '\\' {
				offset++
			}
		case character == '{':
			counts.messageCount++
		case character == ',':
			counts.elementCount++
		case character == ':':
			// The preceding comma separated fields, not elements.
			counts.elementCount--
		}
		if err := counts.checkLimits(); err != nil {
			return err
		}
	}
	return nil
}

// CheckBinaryFields refuses an encoded message with too many values or with an
// unknown field, without decoding it.
func CheckBinaryFields(content []byte, descriptor protoreflect.MessageDescriptor) error {
	return new(valueCounts).addMessage(content, descriptor, 0)
}

func describeUnknownField(message protoreflect.Name, number protowire.Number) string {
	return fmt.Sprintf("unknown field number %d in %s", number, message)
}

func (c *valueCounts) addMessage(content []byte, descriptor protoreflect.MessageDescriptor, depth int) error {
	if depth > maxMessageDepth {
		return fmt.Errorf("nesting exceeds depth=%d", maxMessageDepth)
	}
	c.messageCount++
	fields := descriptor.Fields()
	for len(content) > 0 {
		number, wireType, size := protowire.ConsumeField(content)
		if size < 0 {
			return protowire.ParseError(size)
		}
		field := fields.ByNumber(number)
		if field == nil {
			return errors.New(describeUnknownField(descriptor.Name(), number))
		}
		if field.IsList() {
			c.elementCount++
		}
		if wireType == protowire.BytesType {
			_, _, tagSize := protowire.ConsumeTag(content)
			value, _ := protowire.ConsumeBytes(content[tagSize:])
			if field.IsPacked() {
				c.elementCount += len(value)
			} else if field.Message() != nil {
				if err := c.addMessage(value, field.Message(), depth+1); err != nil {
					return err
				}
			}
		}
		if err := c.checkLimits(); err != nil {
			return err
		}
		content = content[size:]
	}
	return nil
}
