package textfile

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"regexp"
	"strconv"

	"go.yaml.in/yaml/v3"
)

// maxExplainedSize bounds the search for invisibleCauses, which reads about 20 MB a second.
const maxExplainedSize = 2 << 20

var (
	yamlErrorPattern = regexp.MustCompile(`(?s)^(?:yaml: )?(?:line (\d+): )?(.*)$`)
	// messageRewrites replace the Go type names in the YAML library's messages.
	messageRewrites = []struct {
		pattern     *regexp.Regexp
		replacement string
	}{
		{regexp.MustCompile(`^field (.*) not found in type .*`), `unknown field "$1"`},
		{regexp.MustCompile(`^cannot unmarshal !!\w+ (.*) into time.Duration`), "$1 is not a duration, such as 250ms or 1m30s"},
		{regexp.MustCompile(`^cannot unmarshal !!\w+ (.*) into (u?int|float)\d*$`), "$1 is not an unquoted number, such as 4000 or 0.6"},
		{regexp.MustCompile(`^cannot unmarshal .* into \[\].*`), "expected a list, such as [a, b]"},
		{regexp.MustCompile(`^cannot unmarshal .* into string$`), "expected a string"},
	}
	// invisibleCauses are the syntax errors that an editor does not show.
	invisibleCauses = []struct {
		pattern *regexp.Regexp
		advice  string
	}{
		{regexp.MustCompile("(?m)^[^#\n]*?[-:,]\u00a0|^ *\u00a0"), "replace the no-break space (U+00A0) with a space"},
		{regexp.MustCompile(`(?m)^ *\t[ \t]*[^#\s]`), "indent with spaces, not tabs"},
	}
)

// VisitDocuments calls visit with the root node of each YAML document that is not empty.
func (f *File) VisitDocuments(visit func(*yaml.Node) error) error {
	if err := f.checkDocumentLimits(); err != nil {
		return err
	}
	parser := yaml.NewDecoder(bytes.NewReader(f.Text))
	tags := newTagChecker(f)
	for line := 1; ; {
		var document yaml.Node
		if err := parser.Decode(&document); errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return f.explainSyntaxError(f.describeYAMLError(line, "invalid YAML: ", err.Error()))
		}
		line = document.Line
		if err := tags.checkNode(document.Content[0]); err != nil {
			return err
		}
		if root := document.Content[0]; root.Tag != "!!null" {
			if err := visit(root); err != nil {
				return err
			}
		}
	}
}

// DecodeMapping decodes a file of exactly one YAML mapping into the struct at
// target, refuses unknown fields, and returns the line of each top-level field.
func (f *File) DecodeMapping(target any) (fieldLines map[string]int, err error) {
	if err := f.CheckCharacters(); err != nil {
		return nil, err
	}
	var mapping *yaml.Node
	if err := f.VisitDocuments(func(root *yaml.Node) error {
		if mapping != nil {
			return f.NewError(root.Line, "expected one YAML document; remove the --- before this line")
		}
		if mapping = root; root.Kind != yaml.MappingNode {
			return f.explainSyntaxError(f.NewError(root.Line, "expected one YAML mapping"))
		}
		return nil
	}); err != nil {
		return nil, err
	}
	if mapping == nil {
		return nil, f.NewError(1, "the file is empty")
	}
	// Only a Decoder can refuse unknown fields, so the text is parsed again.
	decoder := yaml.NewDecoder(bytes.NewReader(f.Text))
	decoder.KnownFields(true)
	for err == nil {
		err = decoder.Decode(target)
	}
	if typeError, ok := errors.AsType[*yaml.TypeError](err); ok {
		return nil, f.describeYAMLError(1, "", typeError.Errors[0])
	} else if !errors.Is(err, io.EOF) {
		return nil, f.describeYAMLError(1, "invalid YAML: ", err.Error())
	}
	if err := f.checkPastedValues(mapping); err != nil {
		return nil, err
	}
	fieldLines = map[string]int{}
	for index := 0; index < len(mapping.Content); index += 2 {
		fieldLines[mapping.Content[index].Value] = mapping.Content[index].Line
	}
	return fieldLines, nil
}

// describeYAMLError uses defaultLine if the library's message names no line.
func (f *File) describeYAMLError(defaultLine int, prefix, libraryMessage string) error {
	match := yamlErrorPattern.FindStringSubmatch(libraryMessage)
	line, err := strconv.Atoi(match[1])
	if err != nil {
		line = defaultLine
	}
	message := fmt.Sprintf("%.512s", match[2])
	for _, rewrite := range messageRewrites {
		message = rewrite.pattern.ReplaceAllString(message, rewrite.replacement)
	}
	return f.NewError(line, "%s%s", prefix, message)
}

// explainSyntaxError returns err unless one of invisibleCauses is in the file.
func (f *File) explainSyntaxError(err error) error {
	for _, cause := range invisibleCauses {
		if match := cause.pattern.FindIndex(f.Text[:min(len(f.Text), maxExplainedSize)]); match != nil {
			return f.NewError(f.FindLine(match[0]), "invalid YAML: %s", cause.advice)
		}
	}
	return err
}
