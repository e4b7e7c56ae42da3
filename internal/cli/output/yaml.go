package output

import (
	"bufio"
	"encoding/json"
	"errors"
	"fmt"
	"io"
)

// writeYAML converts a JSON object whose keys are identifiers. It streams,
// because a YAML library's syntax tree of 300,000 items takes gigabytes.
// Strings stay quoted, so that no YAML version reads one as another type.
func writeYAML(destination io.Writer, encodedJSON io.Reader) error {
	converter := yamlConverter{json.NewDecoder(encodedJSON), bufio.NewWriter(destination)}
	converter.decoder.UseNumber()
	return errors.Join(converter.convertValue("", "", ""), converter.writer.Flush())
}

type yamlConverter struct {
	decoder *json.Decoder
	writer  *bufio.Writer
}

// convertValue writes scalarPrefix before a value that fits on the current line,
// and otherwise blockPrefix before the first entry and indent before the others.
func (c yamlConverter) convertValue(scalarPrefix, blockPrefix, indent string) error {
	token, err := c.decoder.Token()
	if err != nil {
		return err
	}
	switch token := token.(type) {
	case json.Delim:
		return c.convertCollection(token == '{', scalarPrefix, blockPrefix, indent)
	case string:
		fmt.Fprintf(c.writer, "%s%q\n", scalarPrefix, token)
	case nil:
		fmt.Fprintf(c.writer, "%snull\n", scalarPrefix)
	default:
		fmt.Fprintf(c.writer, "%s%v\n", scalarPrefix, token)
	}
	return nil
}

func (c yamlConverter) convertCollection(isMapping bool, scalarPrefix, prefix, indent string) (err error) {
	if isEmpty := !c.decoder.More(); isEmpty && isMapping {
		fmt.Fprintf(c.writer, "%s{}\n", scalarPrefix)
	} else if isEmpty {
		fmt.Fprintf(c.writer, "%s[]\n", scalarPrefix)
	}
	childIndent := indent + "  "
	for ; c.decoder.More(); prefix = indent {
		if isMapping {
			key, keyError := c.decoder.Token()
			fmt.Fprintf(c.writer, "%s%s:", prefix, key)
			err = errors.Join(keyError, c.convertValue(" ", "\n"+childIndent, childIndent))
		} else {
			fmt.Fprintf(c.writer, "%s- ", prefix)
			err = c.convertValue("", "", childIndent)
		}
		if err != nil {
			return err
		}
	}
	_, err = c.decoder.Token()
	return err
}
