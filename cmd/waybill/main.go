// Waybill is a sharded, replicated store that applies every write exactly once.
// This one program is the node, the client and the test rig, with a file for each verb.
package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/signal"
	"strings"
	"syscall"

	"github.com/spf13/cobra"

	_ "github.com/parcelwise/waybill/cmd/waybill/sysmon" // It acts before main.
)

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	// The first signal asks for an orderly stop. A second one ends the process at once.
	context.AfterFunc(ctx, stop)

	cmd, err := newRootCommand().ExecuteContextC(ctx)
	if err == nil {
		err = helpInPlaceOfOutcome(cmd, os.Args)
	}
	if err != nil {
		if !errors.Is(err, errReported) {
			fmt.Fprintln(cmd.ErrOrStderr(), strings.TrimSpace(fmt.Sprintf("waybill: %v\n%s", err, adviceOn(err))))
		}
		if exit, ok := errors.AsType[*exitError](err); ok {
			os.Exit(exit.status)
		}
		os.Exit(1)
	}
}

// errReported fails a verb that has already said why.
var errReported = errors.New("already reported")

// exitError is an error with an exit status of its own, for scripts to tell apart.
type exitError struct {
	status int
	error
}

func (e *exitError) Unwrap() error { return e.error }

func newRootCommand() *cobra.Command {
	root := &cobra.Command{
		Use:   "waybill",
		Short: "A sharded, replicated store that applies every write exactly once",
		Long: "Waybill is a sharded, replicated store that applies every write exactly once.\n" +
			"To try it, run `waybill dev`.",
		Version:           thisBuild().String(),
		PersistentPreRunE: readEnvironment,
		SilenceErrors:     true,
		SilenceUsage:      true,
	}
	root.SetFlagErrorFunc(usageError)
	root.SetUsageTemplate(root.UsageTemplate() + environmentHelp)
	root.SetVersionTemplate("waybill {{.Version}}\n")
	cobra.EnableCommandSorting = false

	addGroup(root, "Run a cluster:",
		newDevCommand(),
		newServeCommand(),
		newInitCommand(),
		newCertsCommand(),
		newTokenCommand(),
	)
	addGroup(root, "Read and write:",
		newAddCommand(),
		newAppendCommand(),
		newMoveCommand(),
		newSetCommand(),
		newTrimCommand(),
		newDeleteCommand(),
		newExpireCommand(),
		newGetCommand(),
		newListCommand(),
		newHistoryCommand(),
		newChangesCommand(),
		newOutcomeCommand(),
		newCancelCommand(),
	)
	addGroup(root, "Look after it:",
		newStatusCommand(),
		newConfigCommand(),
		newNodeCommand(),
		newShardCommand(),
		newRefusedCommand(),
		newCatalogCommand(),
		newUpgradeCommand(),
		newBackupCommand(),
		newRestoreCommand(),
		newSalvageCommand(),
		newDetachCommand(),
		newRetireCommand(),
		newExportCommand(),
		newImportCommand(),
	)
	addGroup(root, "Check its promises:",
		newBenchCommand(),
		newDrillCommand(),
		newAuditCommand(),
	)
	root.AddCommand(newVersionCommand(), newGateCommand())
	readDecimals(root)
	return root
}

// addGroup adds verbs, which the help lists together under title.
func addGroup(root *cobra.Command, title string, verbs ...*cobra.Command) {
	root.AddGroup(&cobra.Group{ID: title, Title: title})
	for _, verb := range verbs {
		verb.GroupID = title
		root.AddCommand(verb)
	}
}

// usageError adds to err how the verb is used.
func usageError(cmd *cobra.Command, err error) error {
	return fmt.Errorf("%w\nUsage: %s\nRun `%s --help` for more", err, cmd.UseLine(), cmd.CommandPath())
}

// someArgs is cobra.MinimumNArgs(1) with an error that says what is missing.
func someArgs(what string) cobra.PositionalArgs {
	return func(cmd *cobra.Command, args []string) error {
		if len(args) == 0 {
			return usageError(cmd, fmt.Errorf("name at least one %s", what))
		}
		return nil
	}
}

// exactArgs is cobra.ExactArgs with an error that names the arguments.
func exactArgs(count int) cobra.PositionalArgs {
	return func(cmd *cobra.Command, args []string) error {
		if len(args) != count {
			return usageError(cmd, fmt.Errorf("wrong number of arguments: %s takes %d, and got %d", cmd.Name(), count, len(args)))
		}
		return nil
	}
}
