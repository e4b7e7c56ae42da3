package cli

import (
	"context"
	"fmt"
	"strings"
	"sync"

	"github.com/spf13/cobra"

	"github.com/wirrin-logistics/holdfast/internal/api/apiclient"
	"github.com/wirrin-logistics/holdfast/internal/api/apicodec"
	"github.com/wirrin-logistics/holdfast/internal/auth/oidc"
	"github.com/wirrin-logistics/holdfast/internal/auth/oidc/login"
	"github.com/wirrin-logistics/holdfast/internal/cli/output"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
)

// idTokenSource returns the ID token of a staff identity, or "" if there is none.
type idTokenSource func(context.Context) (string, error)

// openIDTokenSource selects --id-token-file, or else the tokens that a device flow
// saved beside the identity file. Both are read at each call, so that another
// process can refresh them. Call closeSource before the process exits.
func (a *application) openIDTokenSource() (source idTokenSource, closeSource func(), err error) {
	if a.idTokenFile == "" {
		saved := login.NewSource(a.identityFile, a.newLogger())
		a.reportRefusedIDToken = saved.ReportRefusal
		return saved.ReadIDToken, saved.Wait, nil
	}
	idToken, err := a.readIDToken(a.idTokenFile)
	return func(context.Context) (string, error) {
		if a.idTokenFile == "-" {
			return idToken, nil
		}
		return a.readIDToken(a.idTokenFile)
	}, func() {}, err
}

// ignoreIDTokenErrors lets a request go without an ID token, which not every
// procedure needs. It prints the first error, which explains a later denial.
func (a *application) ignoreIDTokenErrors(ctx context.Context, source idTokenSource) func() string {
	var warning sync.Once
	return func() string {
		idToken, err := source(ctx)
		if err != nil {
			warning.Do(func() { fmt.Fprintln(a.stderr, "holdfast: warning:", err) })
		}
		return idToken
	}
}

func (a *application) addDeviceFlowFlag(command *cobra.Command) {
	command.Flags().BoolVar(&a.useDeviceFlow, "oidc", false, "log in at the OIDC provider with a browser, and keep that login beside the identity file")
}

func (a *application) runDeviceFlow(ctx context.Context, provider *apiv1.OidcClient) (*login.Tokens, error) {
	if a.idTokenFile != "" {
		return nil, newUsageError("--oidc and --id-token-file exclude each other")
	}
	tokens, err := login.RunDeviceFlow(ctx, provider, func(prompt login.Prompt) {
		_ = new(output.Table).Write(a.stderr, nil, func(text *output.Text) {
			if prompt.RefusedScope != "" {
				text.WriteLine("The provider refused the scope %s, so this login needs another confirmation without it.", prompt.RefusedScope)
			}
			text.WriteLine("Open %s in a browser, and confirm the code %s.", prompt.URL, prompt.UserCode)
		})
	})
	if err == nil && tokens.RefreshToken == "" {
		fmt.Fprintln(a.stderr, "holdfast: warning: the provider issued no refresh token, so this login ends at", formatTime(tokens.ExpiresAt.UnixMilli()))
	}
	if err == nil {
		a.warnOfAbsentClaims(provider, tokens.IDToken)
	}
	return tokens, err
}

func (a *application) warnOfAbsentClaims(provider *apiv1.OidcClient, idToken string) {
	// A controller reports a token that cannot be parsed.
	if token, err := oidc.ParseToken(idToken); err == nil {
		if err := token.CheckClaims(provider.GetClaims()); err != nil {
			fmt.Fprintln(a.stderr, "holdfast: warning:", err)
		}
	}
}

// logInWithDeviceFlow saves the provider's tokens only once a controller has accepted
// them, so that a login as the wrong person replaces nothing.
func (a *application) logInWithDeviceFlow(ctx context.Context) error {
	if err := a.requireIdentity(); err != nil {
		return err
	}
	// This client has no ID token source, which would try to refresh the login that is being replaced.
	api, err := apiclient.Open(a.identityFile, apiclient.Options{Controller: a.controller})
	if err != nil {
		return err
	}
	defer api.Close()
	provider, err := api.GetOIDCClient(ctx)
	if err != nil {
		return err
	}
	tokens, err := a.runDeviceFlow(ctx, provider)
	if err != nil {
		return err
	}
	if _, err := api.Login(ctx, tokens.IDToken); err != nil {
		return err
	}
	return tokens.Save(ctx, a.identityFile)
}

// obtainIDToken sets the ID token of enrollment. The caller saves the tokens of a
// device flow, or removes any earlier ones, by calling finish after the enrollment.
func (a *application) obtainIDToken(ctx context.Context, enrollment *apiclient.Enrollment) (finish func() error, err error) {
	grant, err := apicodec.DecodeGrant(enrollment.Token)
	if err != nil {
		return nil, err
	}
	if !a.useDeviceFlow {
		enrollment.IDToken, err = a.readIDToken(a.idTokenFile)
		a.warnOfAbsentClaims(grant.OidcClient, enrollment.IDToken)
		return func() error { return login.RemoveTokens(enrollment.IdentityFile) }, err
	}
	if grant.OidcClient == nil {
		return nil, newUsageError("this token names no issuer: --oidc needs one from `holdfast enrollment create --oidc-provider NAME`")
	}
	tokens, err := a.runDeviceFlow(ctx, grant.OidcClient)
	if err != nil {
		return nil, err
	}
	enrollment.IDToken = tokens.IDToken
	return func() error {
		if err := tokens.Save(ctx, enrollment.IdentityFile); err != nil {
			return fmt.Errorf("%s is enrolled, but its login is not saved: %w; run `holdfast login --oidc`", enrollment.IdentityFile, err)
		}
		return nil
	}, nil
}

func (a *application) newOIDCCommand() *cobra.Command {
	return newParentCommand("oidc", "Maintain OIDC providers", &cobra.Command{
		Use: "sync NAME", Short: "Fetch a provider's signing keys from this machine, and commit them if they changed", Args: cobra.ExactArgs(1),
		RunE: a.withClient(func(ctx context.Context, api *apiclient.Client, arguments []string) error {
			if arguments[0] == "" {
				return newUsageError("NAME is empty")
			}
			report, err := syncProviderKeys(ctx, api, arguments[0])
			if err != nil {
				return err
			}
			return a.writeResult(report, func(text *output.Text) {
				outcome := "are unchanged"
				if report.Changed {
					outcome = "are committed"
				}
				text.WriteLine("The keys of provider %s %s at index %d: %s.", report.Provider, outcome, report.Index, strings.Join(report.KeyIDs, ", "))
				if report.Changed && !report.RegionDurable {
					text.WriteLine(regionWarning)
				}
			})
		}),
	})
}

type keySyncReport struct {
	Provider string   `json:"provider"`
	KeyIDs   []string `json:"key_ids"`
	Changed  bool     `json:"changed"`
	Index    uint64   `json:"index"`
	// RegionDurable is meaningful if Changed is true.
	RegionDurable bool `json:"region_durable"`
}

// syncProviderKeys changes only the keys, so it cannot undo a concurrent edit of the provider.
func syncProviderKeys(ctx context.Context, api *apiclient.Client, name string) (keySyncReport, error) {
	listed, err := api.List(ctx, &apiv1.ListRequest{Kinds: []apiv1.Kind{apiv1.Kind_KIND_OIDC_PROVIDER}, Name: name, Linearizable: true})
	if err != nil {
		return keySyncReport{}, err
	}
	provider := listed.Objects[0].GetOidcProvider()
	jwks, keyIDs, err := login.FetchKeySet(ctx, provider.Issuer)
	report := keySyncReport{Provider: name, KeyIDs: keyIDs, Changed: jwks != provider.Jwks, Index: listed.Index}
	if err != nil || !report.Changed {
		return report, err
	}
	update := &apiv1.Update{Body: &apiv1.Update_SetProviderKeys{SetProviderKeys: &apiv1.SetProviderKeys{Provider: name, Issuer: provider.Issuer, Jwks: jwks}}}
	applied, err := api.Apply(ctx, &apiv1.ApplyRequest{Transaction: &apiv1.Transaction{Updates: []*apiv1.Update{update}}})
	report.Index = applied.GetIndex()
	report.RegionDurable = applied.GetRegionDurable()
	return report, err
}
