package cli

import (
	"fmt"
	"slices"
	"strings"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
)

// unusedCommonFlags lists the common flags that a command cannot honor although a
// user could expect it to. Wrapper scripts pass them to every command, so they only warn.
var unusedCommonFlags = map[string][]string{
	"holdfast controller run":  {"identity", "controller", "id-token-file"},
	"holdfast router run":      {"identity", "controller", "id-token-file"},
	"holdfast cluster recover": {"controller"},
	"holdfast restore":         {"controller"},
	"holdfast validate":        {"controller"},
	"holdfast dev":             {"controller"},
}

// unsetFlagValues holds the values that would silently disable a safeguard, as
// when a shell variable is not set.
var unsetFlagValues = map[string]string{"request-id": "", "expected-index": "0"}

// checkFlags refuses a command line of which some part would have no effect.
func (a *application) checkFlags(command *cobra.Command) error {
	flags := pflag.NewFlagSet(command.Name(), pflag.ContinueOnError)
	flags.AddFlagSet(command.Flags())
	firstValues := map[string]string{}
	// This second pass only observes: the callback sets nothing.
	return flags.ParseAll(a.arguments, func(flag *pflag.Flag, value string) error {
		if first, isRepeated := firstValues[flag.Name]; isRepeated && first != value && !isRepeatable(flag) {
			return fmt.Errorf("--%s is given more than once, but takes one value", flag.Name)
		}
		firstValues[flag.Name] = value
		if unset, found := unsetFlagValues[flag.Name]; found && value == unset {
			return fmt.Errorf("--%s=%q has no effect: omit the flag or give a value", flag.Name, value)
		}
		if slices.Contains(unusedCommonFlags[command.CommandPath()], flag.Name) {
			fmt.Fprintf(a.stderr, "holdfast: warning: --%s has no effect on %s\n", flag.Name, command.CommandPath())
		}
		return nil
	})
}

func isRepeatable(flag *pflag.Flag) bool {
	_, isSlice := flag.Value.(pflag.SliceValue)
	return isSlice || strings.HasSuffix(flag.Value.Type(), "Array") || strings.HasSuffix(flag.Value.Type(), "Slice")
}
