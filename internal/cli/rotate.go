package cli

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/wirrin-logistics/holdfast/internal/api/apiclient"
	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
	"github.com/wirrin-logistics/holdfast/internal/cli/output"
	"github.com/wirrin-logistics/holdfast/internal/config/bootstrap"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
)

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
				if err := checkRenewed(ctx, api); err != nil {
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
	command.Flags().BoolVar(&isForced, "force", false, "retire the old root although identities or routers have not renewed")
	return command
}

// checkRenewed counts and names those whom the retirement would lock out. RetireRoots renews the caller.
func checkRenewed(ctx context.Context, api *apiclient.Client) error {
	unrenewed, err := api.ListUnrenewed(ctx)
	if err != nil {
		return fmt.Errorf("check who has renewed (--force skips this): %w", err)
	}
	identities := slices.DeleteFunc(unrenewed.Identities, func(name string) bool { return name == api.Credentials().Name })
	if len(identities)+len(unrenewed.Routers) == 0 {
		return nil
	}
	return apierror.New(apierror.Conflict, "identity_count=%d and router_count=%d have not renewed since rotate-ca, and would be locked out. "+
		"Bring them online, block or delete them, or pass --force.\nIdentities: %s\nRouters: %s",
		len(identities), len(unrenewed.Routers), cmp.Or(strings.Join(identities, ", "), "none"), cmp.Or(strings.Join(unrenewed.Routers, ", "), "none"))
}
