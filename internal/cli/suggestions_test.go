package cli

import (
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
)

// suggestionPatterns find a command in the text of a message or a page, in the format of a
// advice.FormatCommand, and in a systemd unit.
var suggestionPatterns = []*regexp.Regexp{
	regexp.MustCompile("`holdfast ([^`\\\\]+)"),
	regexp.MustCompile(`FormatCommand\("([^"]+)"`),
	regexp.MustCompile(`=/usr/bin/holdfast ([^$\n]+)\n`),
}

// checkCommandLine parses a command line as Run does, and runs nothing.
func checkCommandLine(line string) error {
	root := (&application{stdout: io.Discard, stderr: io.Discard}).newRootCommand()
	command, arguments, err := root.Find(strings.Fields(line))
	if err != nil {
		return err
	}
	if err := command.ParseFlags(arguments); err != nil {
		return err
	}
	if err := command.ValidateArgs(command.Flags().Args()); err != nil {
		return err
	}
	return command.ValidateRequiredFlags()
}

func TestEverySuggestedCommandIsComplete(t *testing.T) {
	if checkCommandLine("router enroll") == nil || checkCommandLine("host") == nil || checkCommandLine("explain") == nil {
		t.Fatal("an unknown or incomplete command is accepted")
	}
	commandCount := 0
	for _, directory := range []string{"../api/advice", "../controller/adminapi", "../controller/console", "../controller/diagnosis", "../../deploy/systemd", "../../deploy/prometheus"} {
		err := filepath.WalkDir(directory, func(path string, entry fs.DirEntry, err error) error {
			if err != nil || entry.IsDir() || strings.HasSuffix(path, "_test.go") || filepath.Base(path) == "command.go" {
				return err
			}
			content, err := os.ReadFile(path)
			for line := range strings.Lines(string(content)) {
				if strings.HasPrefix(strings.TrimSpace(line), "//") {
					continue
				}
				for _, pattern := range suggestionPatterns {
					for _, match := range pattern.FindAllStringSubmatch(line, -1) {
						commandCount++
						// systemd would turn each "-" of the instance's name into "/".
						if err := checkCommandLine(match[1]); err != nil || strings.Contains(match[1], "%I") {
							t.Errorf("%s suggests `holdfast %s`: error = %v", path, match[1], err)
						}
					}
				}
			}
			return err
		})
		if err != nil {
			t.Fatal(err)
		}
	}
	if commandCount < 30 {
		t.Errorf("command_count=%d, expected at least 30", commandCount)
	}
}
