package history

import (
	"encoding/binary"
	"errors"
	"math"
	"reflect"
	"strings"
)

var errCorrupt = errors.New("history block is corrupt")

// column holds one field of a block's records as varints. Similar values are
// adjacent, so each column compresses well by itself.
type column struct {
	data []byte
	// unit divides each value, and previous is subtracted from it if delta is set.
	unit     int64
	delta    bool
	previous int64
	// children are the fields of a struct, or the one element column of a slice.
	children []*column
	corrupt  bool
	// isAbsent means that the file has no such column, and every value is zero.
	isAbsent bool
}

func newColumn(valueType reflect.Type, tag string) *column {
	result := &column{unit: 1, delta: strings.Contains(tag, "delta")}
	if strings.Contains(tag, "coarse") {
		result.unit = int64(Resolution)
	}
	switch valueType.Kind() {
	case reflect.Struct:
		for field := range valueType.Fields() {
			result.children = append(result.children, newColumn(field.Type, field.Tag.Get("history")))
		}
	case reflect.Slice:
		result.children = []*column{newColumn(valueType.Elem(), "")}
	}
	return result
}

// flatten returns c and its descendants in their order on disk.
func (c *column) flatten() []*column {
	result := []*column{c}
	for _, child := range c.children {
		result = append(result, child.flatten()...)
	}
	return result
}

func (c *column) appendInteger(value int64) {
	value /= c.unit
	if c.delta {
		value, c.previous = value-c.previous, value
	}
	c.data = binary.AppendVarint(c.data, value)
}

func (c *column) readInteger() int64 {
	value, size := binary.Varint(c.data)
	if size <= 0 {
		c.corrupt = true
		return 0
	}
	c.data = c.data[size:]
	if c.delta {
		value += c.previous
		c.previous = value
	}
	return value * c.unit
}

func (c *column) readLength(limit int) int {
	length := c.readInteger()
	if length < 0 || length > int64(limit) {
		c.corrupt = true
		return 0
	}
	return int(length)
}

func (c *column) encode(value reflect.Value) {
	switch kind := value.Kind(); {
	case value.CanInt():
		c.appendInteger(value.Int())
	case value.CanUint():
		c.appendInteger(int64(value.Uint()))
	case value.CanFloat():
		c.appendInteger(int64(math.Float64bits(value.Float())))
	case kind == reflect.Bool && value.Bool():
		c.appendInteger(1)
	case kind == reflect.Bool:
		c.appendInteger(0)
	case kind == reflect.String:
		c.appendInteger(int64(value.Len()))
		c.data = append(c.data, value.String()...)
	case kind == reflect.Slice:
		c.appendInteger(int64(value.Len()))
		for index := range value.Len() {
			c.children[0].encode(value.Index(index))
		}
	default:
		for index, child := range c.children {
			child.encode(value.Field(index))
		}
	}
}

// decode sets value, or appends to it if it is a slice. Each element takes at
// least one byte, so blockSize bounds every length.
func (c *column) decode(value reflect.Value, blockSize int) {
	switch kind := value.Kind(); {
	case c.isAbsent:
	case value.CanInt():
		value.SetInt(c.readInteger())
	case value.CanUint():
		value.SetUint(uint64(c.readInteger()))
	case value.CanFloat():
		value.SetFloat(math.Float64frombits(uint64(c.readInteger())))
	case kind == reflect.Bool:
		value.SetBool(c.readInteger() != 0)
	case kind == reflect.String:
		length := c.readLength(len(c.data) - 1)
		length = min(length, len(c.data))
		value.SetString(string(c.data[:length]))
		c.data = c.data[length:]
	case kind == reflect.Slice:
		offset, length := value.Len(), c.readLength(blockSize)
		value.Grow(length)
		value.SetLen(offset + length)
		for index := range length {
			c.children[0].decode(value.Index(offset+index), blockSize)
		}
	default:
		for index, child := range c.children {
			child.decode(value.Field(index), blockSize)
		}
	}
}
