package nodeconfig

import (
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"

	"github.com/goccy/go-yaml"
	"github.com/goccy/go-yaml/ast"
	"github.com/goccy/go-yaml/parser"

	"github.com/wirrin-logistics/holdfast/internal/apierror"
)

const maxFileSize = 16 << 10

// sourceFile attributes errors to the lines of one config file.
type sourceFile struct {
	path       string
	fieldLines map[string]int
	firstError error
}

func decodeFile[Config Controller | Router](path string, config *Config) (*sourceFile, error) {
	content, err := readBoundedFile(path)
	if err != nil {
		return nil, apierror.New(apierror.InvalidArgument, "read config file: %v", err)
	}
	file := &sourceFile{path: path, fieldLines: map[string]int{}}
	parsed, err := parser.ParseBytes(content, 0)
	if err != nil {
		return nil, file.describeYAMLError(err)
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
