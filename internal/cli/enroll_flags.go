package cli

import (
	"github.com/spf13/cobra"

	"github.com/wirrin-logistics/holdfast/internal/auth/pki"
)

// enrollmentFlags are shared by enroll and router init.
type enrollmentFlags struct {
	token, tokenFile string
	keepsExisting    bool
}

func (f *enrollmentFlags) addFlags(command *cobra.Command) {
	command.Flags().StringVar(&f.token, "token", "", "enrollment `TOKEN`, or - for standard input")
	command.Flags().StringVar(&f.tokenFile, "token-file", "", "`FILE` that holds the token, in place of --token")
	command.Flags().BoolVar(&f.keepsExisting, "keep-existing", false, "succeed without reading the token if already enrolled")
	command.MarkFlagsOneRequired("token", "token-file")
	command.MarkFlagsMutuallyExclusive("token", "token-file")
}

func (a *application) readToken(flags *enrollmentFlags) (string, error) {
	path := flags.tokenFile
	if flags.token == "-" {
		path = "-"
	}
	if path == "" {
		return flags.token, nil
	}
	return a.readText(path)
}

// findKeptCredentials returns the credentials at path if --keep-existing keeps them, or else nil. name may be empty.
func (f *enrollmentFlags) findKeptCredentials(path, name string) (*pki.Credentials, error) {
	if !f.keepsExisting {
		return nil, nil
	}
	// The enrollment that follows refuses to replace a file that is unreadable or damaged.
	kept, _ := pki.LoadCredentials(path)
	if kept != nil && name != "" && kept.Name != name {
		return nil, newUsageError("%s belongs to %q, not to --name=%q", path, kept.Name, name)
	}
	return kept, nil
}
