package advice

import (
	"fmt"
	"regexp"
	"strings"
)

var shellWord = regexp.MustCompile(`^[\w.@+:=,/-]+$`)

// FormatCommand returns a holdfast command between backticks. It quotes each of names for a POSIX shell.
// A test parses the format of every call with the CLI.
func FormatCommand(format string, names ...string) string {
	words := make([]any, len(names))
	for index, name := range names {
		// A device chooses the name that it is denied. A backtick would end the command in a page.
		name = strings.ReplaceAll(name, "`", "?")
		if words[index] = name; !shellWord.MatchString(name) {
			words[index] = "'" + strings.ReplaceAll(name, "'", `'\''`) + "'"
		}
	}
	return "`holdfast " + fmt.Sprintf(format, words...) + "`"
}
