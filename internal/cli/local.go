package cli

import (
	"github.com/spf13/cobra"

	"github.com/wirrin-logistics/holdfast/internal/api/apiclient"
)

// addLocalSocketFlag lets a command that only reads use a controller's local socket, and returns command.
func (a *application) addLocalSocketFlag(command *cobra.Command) *cobra.Command {
	command.Flags().StringVar(&a.localDataDirectory, "data-dir", "",
		"read from the running controller of this data `DIR`, with no identity, however old its state is")
	return command
}

// runLocally is withClient for --data-dir.
func (a *application) runLocally(command *cobra.Command, arguments []string, run clientRunFunc) error {
	if a.controller != "" {
		return newUsageError("--data-dir and --controller exclude each other")
	}
	api, err := apiclient.OpenLocal(a.localDataDirectory)
	if err != nil {
		return err
	}
	defer api.Close()
	return run(command.Context(), api, arguments)
}
