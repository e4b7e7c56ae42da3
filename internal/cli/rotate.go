package cli

import (
	"context"
	"time"

	"github.com/spf13/cobra"

	"github.com/wirrin-logistics/holdfast/internal/api/apiclient"
	"github.com/wirrin-logistics/holdfast/internal/cli/output"
	"github.com/wirrin-logistics/holdfast/internal/config/bootstrap"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
)

// renewalTimeout is how long retire-ca waits for the reports of renewals that have just happened.
const renewalTimeout = 3 * time.Second

func (a *application) newRotateSigningKeyCommand() *cobra.Command {
	var request apiv1.RotateSigningKeyRequest
	command := &cobra.Command{
		Use: "rotate-signing-key NAME", Short: "Replace the key with which a controller signs session tokens", Args: cobra.ExactArgs(1),
		RunE: a.withClient(func(ctx context.Context, api *apiclient.Client, arguments []string) error {
			request.Controller = arguments[0]
			response, err := api.RotateSigningKey(ctx, &request)
			if err != nil {
				return err
			}
			return a.writeSummary(output.Object{response}, "%s signs with key %s from index %d.", request.Controller, response.KeyId, response.Index)
		}),
	}
	command.Flags().BoolVar(&request.RevokePrevious, "revoke-previous", false, "also invalidate the sessions that the previous key signed")
	return command
}

func (a *application) newRotateCACommand() *cobra.Command {
	var rootKeyFile, newRootKeyFile string
	command := &cobra.Command{
		Use: "rotate-ca --root-key FILE --new-root-key FILE", Short: "Start issuing under a new root CA, and keep trusting the old one", Args: cobra.NoArgs,
		RunE: a.withClient(func(ctx context.Context, api *apiclient.Client, _ []string) error {
			if err := bootstrap.RotateRoot(ctx, api, rootKeyFile, newRootKeyFile); err != nil {
				return err
			}
			return a.writeSummary(map[string]string{"root_key_file": newRootKeyFile},
				"Wrote %s. Both roots are trusted. Once every device and router has renewed, run holdfast cluster retire-ca.", newRootKeyFile)
		}),
	}
	addRequiredString(command, &rootKeyFile, "root-key", "the current root CA key `FILE`")
	addRequiredString(command, &newRootKeyFile, "new-root-key", "`FILE` for the new root CA key")
	return command
}

func (a *application) newRetireCACommand() *cobra.Command {
	var (
		rootKeyFile         string
		confirmed, isForced bool
	)
	command := &cobra.Command{
		Use: "retire-ca --root-key FILE --confirm [--force]", Short: "Trust only the newest root CA", Args: cobra.NoArgs,
		RunE: a.withClient(func(ctx context.Context, api *apiclient.Client, _ []string) error {
			if !confirmed {
				return newUsageError("a device or router that has not renewed since rotate-ca will have to enroll again: pass --confirm to continue")
			}
			if !isForced {
				if err := bootstrap.CheckRenewed(ctx, api, renewalTimeout); err != nil {
					return err
				}
			}
			if _, err := bootstrap.RetireRoots(ctx, api, rootKeyFile); err != nil {
				return err
			}
			return a.writeSummary(map[string]string{"root_key_file": rootKeyFile}, "Only the root in %s is trusted.", rootKeyFile)
		}),
	}
	addRequiredString(command, &rootKeyFile, "root-key", "the new root CA key `FILE`")
	command.Flags().BoolVar(&confirmed, "confirm", false, "accept that certificates under the old root stop working")
	command.Flags().BoolVar(&isForced, "force", false, "retire the old root although identities, routers or controllers have not renewed")
	return command
}
