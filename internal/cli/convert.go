package cli

import (
	"fmt"
	"io"
	"slices"
	"strconv"

	"github.com/spf13/cobra"

	"github.com/wirrin-logistics/holdfast/internal/cli/output"
	"github.com/wirrin-logistics/holdfast/internal/config/bootstrap"
	"github.com/wirrin-logistics/holdfast/internal/controller/consensus"
	"github.com/wirrin-logistics/holdfast/internal/controller/conversion"
	"github.com/wirrin-logistics/holdfast/internal/nodeconfig"
)

const convertHelp = `Convert the data of a release before v0.4.1, once for the whole cluster.

1. Pause writes, and take a backup with the earlier release. Then stop and upgrade every controller.
2. At one controller, run this command with --source NAME --backup FILE --confirm, where NAME is that controller's.
3. At each other controller, run the command that it prints.
4. Start the controllers.

Run it as the user of the controller. The former log and snapshot stay in the data directory, below ` + consensus.ArchiveName + `/.`

type convertFlags struct {
	configFile, backupFile, fingerprint string
	sourceName                          string
	dropped, repeated, skipped          []string
	isConfirmed, isDryRun, isForced     bool
}

func (a *application) newConvertCommand() *cobra.Command {
	var f convertFlags
	command := &cobra.Command{
		Use: "convert --config FILE --confirm", Short: "Convert a stopped controller's data from a release before v0.4.1",
		Long: convertHelp, Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			isJoin := command.Flags().Changed("join")
			if !f.isConfirmed && !f.isDryRun {
				return newUsageError("a conversion starts a new cluster epoch: pass --confirm to attest that all controllers are off, or --dry-run")
			}
			if f.isForced && !isJoin {
				return newUsageError("--force requires --join")
			}
			config, credentials, err := loadController(f.configFile)
			if err != nil {
				return err
			}
			if isJoin {
				return a.joinConversion(config, f)
			}
			if err := f.checkSource(credentials.Name); err != nil {
				return err
			}
			return a.convertController(config, f)
		},
	}
	flags := command.Flags()
	addRequiredString(command, &f.configFile, "config", "the controller's config `FILE`")
	flags.StringVar(&f.sourceName, "source", "", "the `NAME` of the one controller that is converted, which must be this one")
	flags.StringVar(&f.backupFile, "backup", "",
		"a backup `FILE` from just before the stop, which shows the configuration that was served")
	flags.StringSliceVar(&f.dropped, "dropped", nil,
		"the conditional writes that the served configuration lacked: all, none or `INDEXES`")
	flags.StringSliceVar(&f.repeated, "repeat", nil, "`INDEXES` of missing writes to apply although they may undo later ones")
	flags.StringSliceVar(&f.skipped, "skip", nil, "`INDEXES` of missing writes to omit")
	flags.StringVar(&f.fingerprint, "join", "",
		"prepare this controller to copy the data of the one whose conversion printed `FINGERPRINT`")
	flags.BoolVar(&f.isForced, "force", false, "with --join, discard writes that the converted controller lacks")
	flags.BoolVar(&f.isDryRun, "dry-run", false, "check, and change nothing")
	flags.BoolVar(&f.isConfirmed, "confirm", false, "attest that all controllers are off, and convert")
	for _, name := range []string{"source", "backup", "dropped", "repeat", "skip"} {
		command.MarkFlagsMutuallyExclusive("join", name)
	}
	return command
}

// checkSource keeps a command that is run at every controller from converting several, which would all accept writes.
func (f convertFlags) checkSource(controllerName string) error {
	switch {
	case f.sourceName == controllerName, f.sourceName == "" && f.isDryRun:
		return nil
	case f.sourceName == "":
		return newUsageError("only one controller of a cluster may be converted: name it with --source, or pass --join at the others")
	}
	return newUsageError("--source is %q, but this is controller %q: run the command with --join that the conversion of %q prints",
		f.sourceName, controllerName, f.sourceName)
}

func parseIndexes(flagName string, texts []string) (indexes []uint64, err error) {
	for _, text := range texts {
		index, err := strconv.ParseUint(text, 10, 64)
		if err != nil {
			return nil, newUsageError("--%s has %q, expected a log index", flagName, text)
		}
		indexes = append(indexes, index)
	}
	return indexes, nil
}

func (f convertFlags) buildOptions() (options conversion.Options, err error) {
	options.DryRun = f.isDryRun
	if options.Repeat, err = parseIndexes("repeat", f.repeated); err != nil {
		return options, err
	}
	if options.Skip, err = parseIndexes("skip", f.skipped); err != nil || len(f.dropped) == 0 {
		return options, err
	}
	options.Dropped = &conversion.Dropped{All: slices.Equal(f.dropped, []string{"all"})}
	if !options.Dropped.All && !slices.Equal(f.dropped, []string{"none"}) {
		options.Dropped.Indexes, err = parseIndexes("dropped", f.dropped)
	}
	return options, err
}

func (a *application) convertController(config nodeconfig.Controller, f convertFlags) error {
	options, err := f.buildOptions()
	if err != nil {
		return err
	}
	var backup io.Reader
	if f.backupFile != "" {
		file, err := a.openInput(f.backupFile)
		if err != nil {
			return err
		}
		defer file.Close()
		backup = file
	}
	report, err := bootstrap.Convert(config, backup, options)
	if err != nil {
		return err
	}
	return a.writeResult(report, func(text *output.Text) {
		for _, write := range report.MissingWrites {
			text.WriteLine("Missing write %s", write.String())
		}
		summary := fmt.Sprintf("%s at index %d, as the only voter of cluster epoch %d.", config.DataDirectory, report.Index,
			report.Epoch)
		switch {
		case f.isDryRun:
			text.WriteLine("Would convert %s", summary)
		case report.Fingerprint == "":
			text.WriteLine("Converted %s Start the controller.", summary)
		default:
			text.WriteLine("Converted %s Run this at each other controller, and only then start them all:", summary)
			text.WriteLine("  holdfast controller convert --config FILE --confirm --join %s", report.Fingerprint)
		}
	})
}

func (a *application) joinConversion(config nodeconfig.Controller, f convertFlags) error {
	options := conversion.JoinOptions{Fingerprint: f.fingerprint, Force: f.isForced, DryRun: f.isDryRun}
	if err := bootstrap.JoinConversion(config, options); err != nil {
		return err
	}
	document := map[string]string{"data_dir": config.DataDirectory}
	if f.isDryRun {
		return a.writeSummary(document, "%s can join the converted controller.", config.DataDirectory)
	}
	return a.writeSummary(document, "Prepared %s. At its start, the controller copies the converted data.",
		config.DataDirectory)
}
