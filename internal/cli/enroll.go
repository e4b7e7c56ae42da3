package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/wirrin-logistics/holdfast/internal/api/apiclient"
	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
	"github.com/wirrin-logistics/holdfast/internal/auth/pki"
	"github.com/wirrin-logistics/holdfast/internal/cli/output"
	"github.com/wirrin-logistics/holdfast/internal/config/manifest"
	"github.com/wirrin-logistics/holdfast/internal/controller/store"
	"github.com/wirrin-logistics/holdfast/internal/system/atomicfile"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
)

// expiryTolerance allows for a difference between this machine's clock and cluster time.
const expiryTolerance = time.Minute

func (a *application) newEnrollmentCommand() *cobra.Command {
	return newParentCommand("enrollment", "Create enrollment tokens", a.newEnrollmentCreateCommand())
}

func (a *application) newEnrollmentCreateCommand() *cobra.Command {
	var (
		identityOrRouter, router, provider string
		key                                apiv1.EnrollmentKey
		ttl                                time.Duration
	)
	command := &cobra.Command{
		Use: "create", Short: "Create a token for holdfast enroll", Args: cobra.NoArgs,
		Example: "  holdfast enrollment create --for scanner-0001\n" +
			"  holdfast enrollment create --key site-12 --attribute scanner --attribute site-12 --ttl 72h\n" +
			"  holdfast enrollment create --key east-sites --routers --region east --attribute edge\n" +
			"  holdfast enrollment create --oidc-provider staff",
		RunE: a.withClient(func(ctx context.Context, api *apiclient.Client, _ []string) error {
			if ttl < time.Millisecond {
				return newUsageError("--ttl=%s, expected at least 1ms", ttl)
			}
			if key.Name == "" && (len(key.Attributes) > 0 || key.MaxUses > 0 || key.ClaimExisting || key.ForRouters) {
				return newUsageError("--attribute, --max-uses, --claim-existing and --routers require --key")
			}
			if err := manifest.CheckPunctuation("--attribute", strings.Join(key.Attributes, ",")); err != nil {
				return asUsageError(err)
			}
			request := &apiv1.CreateEnrollmentRequest{TtlMs: uint64(ttl.Milliseconds())}
			switch {
			case key.ForRouters:
				request.Target = &apiv1.CreateEnrollmentRequest_RouterKey{RouterKey: &key}
			case key.Name != "":
				request.Target = &apiv1.CreateEnrollmentRequest_Key{Key: &key}
			case provider != "":
				request.Target = &apiv1.CreateEnrollmentRequest_OidcProvider{OidcProvider: provider}
			case router != "":
				request.Target = &apiv1.CreateEnrollmentRequest_Reference{Reference: &apiv1.Reference{Kind: apiv1.Kind_KIND_ROUTER, Name: router}}
			default:
				request.Target = &apiv1.CreateEnrollmentRequest_Name{Name: identityOrRouter}
			}
			expectedExpiry := time.Now().Add(ttl - expiryTolerance)
			response, err := api.CreateEnrollment(ctx, request)
			if err != nil {
				return err
			}
			if response.ExpiryMs != 0 && response.ExpiryMs < expectedExpiry.UnixMilli() {
				fmt.Fprintf(a.stderr, "holdfast: warning: the token expires at %s, before --ttl=%s by this machine's clock. A token that rests on a mapped role expires with the ID token.\n",
					formatTime(response.ExpiryMs), ttl)
			}
			return a.writeSummary(output.Object{response}, "%s", response.Token)
		}),
	}
	flags := command.Flags()
	flags.StringVar(&identityOrRouter, "for", "", "single-use token for the identity, or else the router, with this `NAME`")
	flags.StringVar(&router, "for-router", "", "single-use token for the router with this `NAME`")
	flags.StringVar(&key.Name, "key", "", "reusable enrollment key with this `NAME`")
	flags.StringVar(&provider, "oidc-provider", "", "token for staff of the OIDC provider with this `NAME`")
	flags.StringSliceVar(&key.Attributes, "attribute", nil, "`ATTRIBUTE` that the key grants (repeatable)")
	flags.Uint32Var(&key.MaxUses, "max-uses", 0, "let the key enroll at most `N` identities or routers (default no limit)")
	flags.BoolVar(&key.ClaimExisting, "claim-existing", false, "let the key enroll imported identities that have its attributes, instead of creating any")
	flags.BoolVar(&key.ForRouters, "routers", false, "let the key create edge routers, for holdfast router init, instead of identities")
	flags.StringVar(&key.Region, "region", "", "`REGION` of the routers that the key creates")
	command.MarkFlagsRequiredTogether("routers", "region")
	command.MarkFlagsMutuallyExclusive("routers", "claim-existing")
	flags.DurationVar(&ttl, "ttl", 24*time.Hour, "time until the token expires")
	flags.StringVar(&a.localDataDirectory, "data-dir", "", "with --for an admin: ask the running controller of this data `DIR`, with no identity")
	targets := []string{"for", "for-router", "key", "oidc-provider"}
	command.MarkFlagsOneRequired(targets...)
	command.MarkFlagsMutuallyExclusive(targets...)
	// A token for an OIDC provider holds no secret and does not expire.
	command.MarkFlagsMutuallyExclusive("oidc-provider", "ttl")
	return command
}

func (a *application) newEnrollCommand() *cobra.Command {
	var (
		enrollment apiclient.Enrollment
		flags      enrollmentFlags
		overwrite  bool
	)
	command := &cobra.Command{
		Use: "enroll --token TOKEN --out FILE", Short: "Generate a key and write an identity file", Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) (err error) {
			describe := func(credentials *pki.Credentials) map[string]string {
				return map[string]string{"name": credentials.Name, "role": string(credentials.Role), "file": enrollment.IdentityFile}
			}
			if kept, err := flags.findKeptCredentials(enrollment.IdentityFile, enrollment.Name); err != nil {
				return err
			} else if kept != nil {
				return a.writeSummary(describe(kept), "Kept %s %s in %s.", kept.Role, kept.Name, enrollment.IdentityFile)
			}
			if enrollment.Token, err = a.readToken(&flags); err != nil {
				return err
			}
			if !overwrite && enrollment.WouldLoseKey() {
				return newUsageError("%s already exists: pass --overwrite to replace it and lose the key in it", enrollment.IdentityFile)
			}
			finishLogin, err := a.obtainIDToken(command.Context(), &enrollment)
			if err != nil {
				return err
			}
			if enrollment.IDToken != "" && enrollment.Name == "" {
				selectDeviceName(&enrollment, overwrite)
			}
			credentials, err := a.enroll(command.Context(), enrollment)
			if err != nil {
				return err
			}
			if err := finishLogin(); err != nil {
				return err
			}
			return a.writeSummary(describe(credentials), "Enrolled %s %s. Wrote %s.", credentials.Role, credentials.Name, enrollment.IdentityFile)
		},
	}
	flags.addFlags(command)
	addRequiredString(command, &enrollment.IdentityFile, "out", "identity `FILE` to write")
	command.Flags().StringVar(&enrollment.Name, "name", "", "the identity's `NAME` if the token is a reusable key, or this device's if it is for staff")
	command.Flags().BoolVar(&overwrite, "overwrite", false, "replace an existing identity file")
	command.MarkFlagsMutuallyExclusive("overwrite", "keep-existing")
	a.addDeviceFlowFlag(command)
	return command
}

// selectDeviceName keeps a staff enrollment with no --name from replacing the key of the person's other device.
func selectDeviceName(enrollment *apiclient.Enrollment, overwrite bool) {
	hostName, _ := os.Hostname()
	if !overwrite {
		enrollment.FallbackName = cmp.Or(hostName, "device")
	} else if replaced, err := pki.LoadCredentials(enrollment.IdentityFile); err == nil {
		// The file may be another person's.
		enrollment.FallbackName, enrollment.ReplacedName = cmp.Or(hostName, "device"), replaced.Name
		// A person's name may start with a plus sign, as a telephone number does.
		name := strings.TrimPrefix(replaced.Name, "+")
		if deviceName, isFound := strings.CutPrefix(name, store.TrimDeviceName(name)+"+"); isFound {
			enrollment.Name = deviceName
		}
	}
}

func (a *application) enroll(ctx context.Context, enrollment apiclient.Enrollment) (*pki.Credentials, error) {
	// A path that can never be written is refused before the token is spent.
	if err := atomicfile.CheckWritable(enrollment.IdentityFile); err != nil {
		return nil, asUsageError(err)
	}
	credentials, err := apiclient.Enroll(ctx, enrollment, apiclient.Options{Controller: a.controller})
	if errors.Is(err, apierror.InvalidArgument) && enrollment.Name == "" && strings.Contains(err.Error(), "name is empty") {
		return nil, newUsageError("this token is a reusable enrollment key, which requires --name NAME")
	}
	return credentials, err
}
