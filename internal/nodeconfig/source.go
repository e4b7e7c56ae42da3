package nodeconfig

import (
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"

	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
	"github.com/wirrin-logistics/holdfast/internal/system/textfile"
)

const maxFileSize = 16 << 10

// sourceFile attributes errors to the lines of one config file.
type sourceFile struct {
	*textfile.File
	directory  string
	fieldLines map[string]int
	firstError error
}

func decodeFile[Config Controller | Router](path string, config *Config) (*sourceFile, error) {
	content, err := readBoundedFile(path)
	if err != nil {
		return nil, apierror.New(apierror.InvalidArgument, "read config file: %v", err)
	}
	file, err := textfile.Decode(path, content)
	if err != nil {
		return nil, err
	}
	fieldLines, err := file.DecodeMapping(config)
	return &sourceFile{File: file, directory: filepath.Dir(path), fieldLines: fieldLines}, err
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

func (f *sourceFile) reportField(field, format string, arguments ...any) {
	if f.firstError == nil {
		f.firstError = f.NewError(max(f.fieldLines[field], 1), "%s: %s", field, fmt.Sprintf(format, arguments...))
	}
}

func (f *sourceFile) requireField(field, value string) {
	if value == "" {
		f.reportField(field, "a value is required")
	}
}

func (f *sourceFile) resolvePath(field string, path *string) {
	// Taken literally, such a data_dir would start a controller with an empty disk.
	if strings.HasPrefix(*path, "~") || strings.HasPrefix(*path, "$") {
		f.reportField(field, "%q is not expanded: write the full path", *path)
	}
	if *path != "" && !filepath.IsAbs(*path) {
		*path = filepath.Join(f.directory, *path)
	}
}
