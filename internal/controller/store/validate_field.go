package store

import (
	"net"
	"strconv"
	"time"
	"unicode"
	"unicode/utf8"

	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
)

const (
	maxNameLength = 128
	maxAttributes = 64
	maxTextLength = 1024
	keySize       = 32
)

// invisibleRunes lists the control, space and formatting characters above ASCII,
// and U+FFFD, which also stands for invalid UTF-8. The list is fixed because Go's
// Unicode tables change between releases, and all controllers must decide alike.
var invisibleRunes = &unicode.RangeTable{R16: []unicode.Range16{
	{Lo: 0x80, Hi: 0xa0, Stride: 1}, {Lo: 0xad, Hi: 0xad, Stride: 1}, {Lo: 0x61c, Hi: 0x61c, Stride: 1},
	{Lo: 0x1680, Hi: 0x1680, Stride: 1}, {Lo: 0x2000, Hi: 0x200f, Stride: 1}, {Lo: 0x2028, Hi: 0x202f, Stride: 1},
	{Lo: 0x205f, Hi: 0x206f, Stride: 1}, {Lo: 0x3000, Hi: 0x3000, Stride: 1}, {Lo: 0xfeff, Hi: 0xfeff, Stride: 1},
	{Lo: 0xfff9, Hi: 0xffff, Stride: 1},
}}

func isNameRune(character rune, isFirst bool) bool {
	switch {
	case 'a' <= character && character <= 'z', 'A' <= character && character <= 'Z', '0' <= character && character <= '9':
		return true
	case character >= utf8.RuneSelf:
		return !unicode.Is(invisibleRunes, character)
	}
	switch character {
	case '.', '_', '-', '@', '+', ':', '=', '\'':
		return !isFirst
	}
	return false
}

// ValidateName checks the syntax of a name or an attribute. field labels the error.
func ValidateName(field, name string) error {
	if name == "" {
		return newInvalid("%s is empty", field)
	}
	if len(name) > maxNameLength {
		return newInvalid("%s has %d bytes, the limit is %d", field, len(name), maxNameLength)
	}
	for offset, character := range name {
		if !isNameRune(character, offset == 0) {
			return newInvalid("%s %q has %q at byte %d; use letters, digits and, after the first character, . _ - @ + : = '", field, name, character, offset)
		}
	}
	return nil
}

func validateNames(field string, names []string) error {
	for _, name := range names {
		if err := ValidateName(field, name); err != nil {
			return err
		}
	}
	return nil
}

func validateAttributes(attributes []string) error {
	if len(attributes) > maxAttributes {
		return newInvalid("attribute_count=%d exceeds limit=%d", len(attributes), maxAttributes)
	}
	return validateNames("attribute", attributes)
}

func validateOptionalName(field, name string) error {
	if name == "" {
		return nil
	}
	return ValidateName(field, name)
}

func validateText(field, text string, minLength, maxLength int) error {
	if len(text) < minLength || len(text) > maxLength {
		return newInvalid("%s has %d bytes, expected %d to %d", field, len(text), minLength, maxLength)
	}
	return requireCondition(utf8.ValidString(text), field+" is not valid UTF-8")
}

func validateKey(field string, key []byte) error {
	if len(key) != keySize {
		return newInvalid("%s has %d bytes, expected %d", field, len(key), keySize)
	}
	return nil
}

func validateOptionalKey(field string, key []byte) error {
	if len(key) == 0 {
		return nil
	}
	return validateKey(field, key)
}

func validateAddress(field, address string) error {
	host, port, splitError := net.SplitHostPort(address)
	if number, err := strconv.ParseUint(port, 10, 16); splitError != nil || err != nil || host == "" || number == 0 {
		return newInvalid("%s %.*q is not HOST:PORT", field, maxNameLength, address)
	}
	return validateText(field, address, 1, maxTextLength)
}

func validateLimit(field string, milliseconds uint32) error {
	if limit := time.Duration(milliseconds) * time.Millisecond; limit != 0 && (limit < MinLimit || limit > MaxLimit) {
		return newInvalid("%s=%s is outside the range %s to %s", field, limit, MinLimit, MaxLimit)
	}
	return nil
}

// maxWeight lets a canary take 0.01% of the connections.
const maxWeight = 10_000

func validateWeight(weight *uint32) error {
	if weight != nil && (*weight == 0 || *weight > maxWeight) {
		return newInvalid("weight=%d must be from 1 to %d; `disabled: true` stops new connections", *weight, maxWeight)
	}
	return nil
}

func validatePrecedence(precedence apiv1.Precedence) error {
	return requireCondition(precedence >= apiv1.Precedence_PRECEDENCE_DEFAULT && precedence <= apiv1.Precedence_PRECEDENCE_STANDBY, "precedence must be default, preferred or standby")
}

func requireCondition(condition bool, message string) error {
	if condition {
		return nil
	}
	return newInvalid("%s", message)
}
