package textfile

import (
	"errors"
	"strings"
	"unicode"
	"unicode/utf8"

	"go.yaml.in/yaml/v3"
)

// CheckPasted refuses what a document adds to a copied value, which could then never match:
// padding, an invisible character at either end, or typographic quotes around it.
func CheckPasted(value string) error {
	first, _ := utf8.DecodeRuneInString(value)
	last, _ := utf8.DecodeLastRuneInString(value)
	switch {
	case value != strings.TrimFunc(value, func(character rune) bool { return unicode.In(character, unicode.White_Space, unicode.Cf) }):
		return errors.New("it starts or ends with a space or an invisible character; remove that")
	case isTypographicQuote(first) && isTypographicQuote(last):
		return errors.New("it is in typographic quotes; use ASCII quotes or none")
	}
	return nil
}

func isTypographicQuote(character rune) bool {
	return character > unicode.MaxASCII && unicode.Is(unicode.Quotation_Mark, character)
}

// checkPastedValues applies CheckPasted to the values below node, except block scalars, which are prose.
func (f *File) checkPastedValues(node *yaml.Node) error {
	if err := CheckPasted(node.Value); err != nil && node.Style&(yaml.LiteralStyle|yaml.FoldedStyle) == 0 {
		return f.NewError(node.Line, "%+.64q: %v", node.Value, err)
	}
	for _, child := range node.Content {
		if err := f.checkPastedValues(child); err != nil {
			return err
		}
	}
	return nil
}
