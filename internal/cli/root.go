// Package cli implements the commands of the holdfast binary.
package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"os"
	"os/signal"
	"syscall"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/wirrin-logistics/holdfast/internal/api/apiclient"
	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
	"github.com/wirrin-logistics/holdfast/internal/cli/output"
)

const identityVariable = "HOLDFAST_IDENTITY"

var exitCodes = map[apierror.Code]int{
	apierror.InvalidArgument:  2,
	apierror.NoQuorum:         3,
	apierror.OutcomeUnknown:   4,
	apierror.StaleReplica:     5,
	apierror.PermissionDenied: 6,
	apierror.Unauthenticated:  6,
	apierror.LeaseExpired:     7,
}

// application holds the common flags and the standard streams.
type application struct {
	identityFile string
	controller   string
	// idTokenFile is --id-token-file, and useDeviceFlow is --oidc.
	// reportRefusedIDToken is nil unless openIDTokenSource has opened a source that can refresh.
	reportRefusedIDToken func(idToken string)
	idTokenFile          string
	useDeviceFlow        bool
	// localDataDirectory selects a controller's local socket in place of identityFile.
	localDataDirectory string
	format             output.Format
	logLevel           slog.Level
	logLevelFlag       *pflag.Flag

	// arguments is the whole command line.
	arguments      []string
	stdin          io.Reader
	stdout, stderr io.Writer
	// log writes to stderr.
	log logQueue
	// parsed is set once a command's flags and arguments have been accepted.
	parsed bool
}

// Run executes one command line and returns its exit code.
func Run(arguments []string, stdin io.Reader, stdout, stderr io.Writer) int {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	// A repeated signal ends the process at once, but not the duplicate that a
	// signal to the process group causes.
	context.AfterFunc(ctx, func() { time.AfterFunc(time.Second, stop) })

	a := &application{format: output.Table, arguments: arguments, stdin: stdin, stdout: stdout, stderr: stderr}
	a.log = logQueue{output: stderr, newLogger: a.newLoggerFor}
	root := a.newRootCommand()
	root.SetArgs(arguments)
	command, err := root.ExecuteContextC(apiclient.WithOperationID(ctx))
	a.log.flush()
	if err == nil {
		return 0
	}
	if !a.parsed {
		err = newUsageError("%v\nUsage: %s\nRun '%s --help' for details.", err, command.UseLine(), command.CommandPath())
	}
	fmt.Fprintln(stderr, "holdfast:", err)
	return max(exitCodes[apierror.CodeOf(err)], 1)
}

func (a *application) newRootCommand() *cobra.Command {
	root := &cobra.Command{
		Use:           "holdfast",
		Short:         "Holdfast is a private overlay network whose control plane survives losing quorum",
		Version:       readBuildVersion().Version,
		SilenceErrors: true,
		SilenceUsage:  true,
	}
	root.SetOut(a.stdout)
	root.SetErr(a.stderr)
	flags := root.PersistentFlags()
	flags.StringVar(&a.identityFile, "identity", os.Getenv(identityVariable), "identity `FILE` (or set "+identityVariable+")")
	flags.StringVar(&a.idTokenFile, "id-token-file", "", "`FILE` that holds a staff identity's OIDC ID token, in place of login --oidc")
	flags.StringVar(&a.controller, "controller", "", "use only the controller at `HOST:PORT`")
	flags.VarP(&a.format, "output", "o", "output format")
	flags.TextVar(&a.logLevel, "log-level", slog.LevelInfo, "log `LEVEL`: debug, info, warn or error")
	a.logLevelFlag = flags.Lookup("log-level")
	_ = root.RegisterFlagCompletionFunc("output", cobra.FixedCompletions([]string{"table", "json", "yaml"}, cobra.ShellCompDirectiveNoFileComp))

	addCommandGroup(root, "Use the network:",
		a.newEnrollCommand(), a.newLoginCommand(), a.newServicesCommand(), a.newTunnelCommand(), a.newProxyCommand(), a.newHostCommand(), a.newPingCommand())
	addCommandGroup(root, "Configure the network:",
		a.newApplyCommand(), a.newDiffCommand(), a.newValidateCommand(), a.addLocalSocketFlag(a.newExportCommand()), a.newImportCommand(),
		a.addLocalSocketFlag(a.newGetCommand()), a.newDeleteCommand(), a.newResolveCommand(), a.newEnrollmentCommand(),
		a.addLocalSocketFlag(a.newExplainCommand()), a.newBlockCommand(), a.newUnblockCommand(), a.newOIDCCommand())
	addCommandGroup(root, "Operate the network:",
		a.newDevCommand(), a.newControllerCommand(), a.newRouterCommand(), a.newClusterCommand(),
		a.addLocalSocketFlag(a.newBackupCommand()), a.newRestoreCommand(), a.addLocalSocketFlag(a.newAuditCommand()), a.newConsoleCommand())
	root.AddCommand(a.newVersionCommand())
	a.trackParsing(root)
	return root
}

func addCommandGroup(root *cobra.Command, title string, commands ...*cobra.Command) {
	root.AddGroup(&cobra.Group{ID: title, Title: title})
	for _, command := range commands {
		command.GroupID = title
		root.AddCommand(command)
	}
}

// newParentCommand returns a command that fails without one of its subcommands.
func newParentCommand(name, summary string, subcommands ...*cobra.Command) *cobra.Command {
	parent := &cobra.Command{
		Use: name, Short: summary, Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			return newUsageError("%s requires a subcommand\n\n%s", name, command.UsageString())
		},
	}
	parent.AddCommand(subcommands...)
	return parent
}

// trackParsing separates cobra's untyped usage errors from those of commands.
func (a *application) trackParsing(command *cobra.Command) {
	if run := command.RunE; run != nil {
		command.RunE = func(command *cobra.Command, arguments []string) error {
			if err := a.checkFlags(command); err != nil {
				return err
			}
			a.parsed = true
			return run(command, arguments)
		}
	}
	for _, subcommand := range command.Commands() {
		a.trackParsing(subcommand)
	}
}

func addRequiredString(command *cobra.Command, value *string, name, usage string) {
	command.Flags().StringVar(value, name, "", usage)
	_ = command.MarkFlagRequired(name)
}

func newUsageError(format string, arguments ...any) error {
	return apierror.New(apierror.InvalidArgument, format, arguments...)
}

// asUsageError marks an error about the user's input, unless it has a code already.
func asUsageError(err error) error {
	if _, hasCode := errors.AsType[apierror.Code](err); err == nil || hasCode {
		return err
	}
	return newUsageError("%v", err)
}

func (a *application) requireIdentity() error {
	if a.identityFile == "" {
		return newUsageError("--identity FILE or %s is required", identityVariable)
	}
	return nil
}

type clientRunFunc func(ctx context.Context, api *apiclient.Client, arguments []string) error

// withClient adapts run to cobra's RunE.
func (a *application) withClient(run clientRunFunc) func(*cobra.Command, []string) error {
	return func(command *cobra.Command, arguments []string) error {
		if a.localDataDirectory != "" {
			return a.runLocally(command, arguments, run)
		}
		if err := a.requireIdentity(); err != nil {
			return err
		}
		source, closeSource, err := a.openIDTokenSource()
		if err != nil {
			return err
		}
		defer closeSource()
		api, err := apiclient.Open(a.identityFile, apiclient.Options{
			Controller: a.controller, ReadIDToken: a.ignoreIDTokenErrors(command.Context(), source), ReportRefusedIDToken: a.reportRefusedIDToken,
		})
		if err != nil {
			return err
		}
		api.StartRestoringIndex(command.Context())
		stopRenewals := a.startRenewals(command.Context(), api)
		err = run(command.Context(), api, arguments)
		if stopRenewals(); err == nil {
			// The next command repeats a restoration that has failed.
			_ = api.AwaitIndex()
			a.renewIfDue(command.Context(), api)
		}
		// A local failure must not turn an acknowledged write into a nonzero exit code.
		if closeError := api.Close(); closeError != nil {
			fmt.Fprintln(a.stderr, "holdfast: warning:", closeError)
		}
		return err
	}
}

// setDefaultLogLevel has no effect if --log-level was given.
func (a *application) setDefaultLogLevel(level slog.Level) {
	if !a.logLevelFlag.Changed {
		a.logLevel = level
	}
}

func (a *application) newLogger() *slog.Logger { return a.newLoggerFor(a.stderr) }

func (a *application) newLoggerFor(writer io.Writer) *slog.Logger {
	options := &slog.HandlerOptions{Level: a.logLevel}
	if a.format == output.JSON {
		return slog.New(slog.NewJSONHandler(writer, options))
	}
	return slog.New(slog.NewTextHandler(writer, options))
}

func (a *application) writeResult(document any, writeText func(*output.Text)) error {
	return a.format.Write(a.stdout, document, writeText)
}

// writeSummary is writeResult for a result whose text is one line.
func (a *application) writeSummary(document any, format string, arguments ...any) error {
	return a.writeResult(document, func(text *output.Text) { text.WriteLine(format, arguments...) })
}

// ignoreInterrupt makes a signal the normal end of a long-running command.
func ignoreInterrupt(ctx context.Context, err error) error {
	if ctx.Err() == nil {
		return err
	}
	return nil
}
