package nodeconfig

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"

	"github.com/goccy/go-yaml"
	"github.com/goccy/go-yaml/ast"
	"github.com/goccy/go-yaml/parser"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"github.com/wirrin-logistics/holdfast/internal/apierror"
)

const maxFileSize = 16 << 10

// sourceFile attributes errors to the lines of one config file.
type sourceFile struct {
	path       string
	lines      []string
	fieldLines map[string]int
	firstError error
}

func decodeFile[Config Controller | Router](path string, config *Config) (*sourceFile, error) {
	content, err := readBoundedFile(path)
	if err != nil {
		return nil, apierror.New(apierror.InvalidArgument, "read config file: %v", err)
	}
	file := &sourceFile{path: path, fieldLines: map[string]int{}}
	if content, _, err = transform.Bytes(unicode.BOMOverride(transform.Nop), content); err != nil {
		return nil, file.describeError(1, "decode text: "+err.Error())
	}
	file.lines = strings.Split(string(content), "\n")
	parsed, err := parser.ParseBytes(content, 0)
	if err != nil {
		return nil, file.describeYAMLError(err)
	}
	if len(bytes.TrimSpace(content)) == 0 {
		return nil, file.describeError(1, "the file is empty")
	}
	var mapping *ast.MappingNode
	if len(parsed.Docs) == 1 {
		mapping, _ = parsed.Docs[0].Body.(*ast.MappingNode)
	}
	if mapping == nil {
		return nil, file.describeError(1, "expected one YAML mapping")
	}
	for _, entry := range mapping.Values {
		key := entry.Key.GetToken()
		file.fieldLines[key.Value] = key.Position.Line
	}
	if err := yaml.NodeToValue(mapping, config, yaml.Strict()); err != nil {
		return nil, file.describeYAMLError(err)
	}
	return file, nil
}

func readBoundedFile(path string) ([]byte, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	content, err := io.ReadAll(io.LimitReader(file, maxFileSize+1))
	if len(content) > maxFileSize {
		return nil, fmt.Errorf("%s exceeds the limit of %d bytes", path, maxFileSize)
	}
	return content, err
}

func (f *sourceFile) describeError(line int, message string) error {
	if line >= 1 && line <= len(f.lines) && strings.ContainsRune(f.lines[line-1], '\u00a0') {
		message += " (the line has a no-break space, U+00A0)"
	}
	return apierror.New(apierror.InvalidArgument, "%s:%d: %s", f.path, max(line, 1), message)
}

func (f *sourceFile) describeYAMLError(err error) error {
	if located, ok := errors.AsType[yaml.Error](err); ok && located.GetToken() != nil {
		return f.describeError(located.GetToken().Position.Line, located.GetMessage())
	}
	return f.describeError(1, err.Error())
}

func (f *sourceFile) reportField(field, format string, arguments ...any) {
	if f.firstError == nil {
		f.firstError = f.describeError(f.fieldLines[field], field+": "+fmt.Sprintf(format, arguments...))
	}
}

func (f *sourceFile) requireField(field, value string) {
	if value == "" {
		f.reportField(field, "a value is required")
	}
}

func (f *sourceFile) resolvePath(path *string) {
	if *path != "" && !filepath.IsAbs(*path) {
		*path = filepath.Join(filepath.Dir(f.path), *path)
	}
}
