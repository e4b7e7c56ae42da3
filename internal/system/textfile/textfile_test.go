package textfile

import (
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
)

type settings struct {
	Name    string        `yaml:"name"`
	Count   int           `yaml:"count"`
	Timeout time.Duration `yaml:"timeout"`
	Regions []string      `yaml:"regions"`
}

func decodeSettings(content string) (decoded settings, err error) {
	file, err := Decode("f", []byte(content))
	if err == nil {
		_, err = file.DecodeMapping(&decoded)
	}
	return decoded, err
}

func TestDecodeMappingAcceptsEachEncoding(t *testing.T) {
	for name, content := range map[string]string{
		"BOM and CRLF":    "\ufeffcount: 1\r\nname: 010\r\n",
		"UTF-16":          "\xff\xfe" + strings.Join(strings.Split("name: 010", ""), "\x00") + "\x00",
		"empty documents": "---\n---\nname: 010\n---\n# comment\n",
	} {
		if decoded, err := decodeSettings(content); err != nil || decoded.Name != "010" {
			t.Errorf("%s: name=%q error=%v, expected 010", name, decoded.Name, err)
		}
	}
}

func TestDecodeMappingNamesLineAndCause(t *testing.T) {
	for content, expected := range map[string]string{
		"name: a\n---\ncount: 1":      "f:3: expected one YAML document",
		"name: a\ncont: 1":            `f:2: unknown field "cont"`,
		"name: a\ntimeout: 40":        "f:2: `40` is not a duration",
		"name: a\ncount: 1,000":       "f:2: `1,000` is not an unquoted number",
		"name: a\nregions: east":      "f:2: expected a list",
		"name: [a]":                   "f:1: expected a string",
		"name:\u00a0a\ncount: 1":      "f:1: invalid YAML: replace the no-break space",
		"name: a\ncount: 1\nname: b":  `f:3: mapping key "name" already defined`,
		"count: 1\nname: m\xfcller\n": "f:2: byte 0xfc is not text",
		"regions:\n\t- east":          "f:2: invalid YAML: indent with spaces",
		"# comment":                   "f:1: the file is empty",
	} {
		if _, err := decodeSettings(content); !errors.Is(err, apierror.InvalidArgument) || !strings.Contains(err.Error(), expected) {
			t.Errorf("%q: error=%v, expected INVALID_ARGUMENT with %q", content, err, expected)
		}
	}
}
