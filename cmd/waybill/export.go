package main

import (
	"errors"
	"fmt"
	"os"
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"

	"github.com/parcelwise/waybill/internal/control/backup"
	"github.com/parcelwise/waybill/internal/control/backup/bucket"
)

func newExportCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "export [--events] [--prefix PREFIX] [--from DIR|s3://BUCKET/PREFIX [--at TIME]]",
		Short: "Print every record as a line of JSON",
		Long: "Export prints each record once, in no order, as /v1/record has it and with its key. A history appears as its length.\n" +
			"Each has every write that was acknowledged before the export began. It is no backup: it has no outcomes.\n" +
			"With --events each record also has its events, with their clients and seqs, and `waybill import` can read it.\n\n" +
			"With --from it reads a backup, and needs no cluster. All records are then of one cut. Each follow-up that had\n" +
			"yet to apply is a line with \"queued\", and each that could not apply is one with \"refused\".\n\n" + s3Help,
		Args: exactArgs(0),
	}
	client, config := adminClient(cmd), backup.CutConfig{Say: sayTo(cmd)}
	flags := cmd.Flags()
	flags.StringVar(&config.Prefix, "prefix", "", "only the keys that start with this")
	flags.BoolVar(&config.Events, "events", false, "also print the events of each history")
	from := flags.String("from", "", "a backup to read in place of the cluster: a directory, or s3://BUCKET/PREFIX")
	atFlag(cmd, &config.At)
	keyFlag(cmd, &config.Key)
	flags.StringVar(&config.Cluster, "cluster", "", "the `id` of the cluster to export, if there are backups of several")
	flags.StringVar(&config.Scratch, "scratch", "", "a `directory` with room for eight shards and some of the backup's log (default the system's)")
	loadAccess := cmd.PreRunE
	cmd.PreRunE = func(cmd *cobra.Command, args []string) error {
		if flags.Changed("from") { // No node is asked, so a token in the environment plays no part.
			return nil
		}
		return loadAccess(cmd, args)
	}
	cmd.RunE = func(cmd *cobra.Command, _ []string) (err error) {
		if !flags.Changed("from") {
			if flags.Changed("at") {
				return usageError(cmd, errors.New("--at needs --from: only a backup has the records of an earlier time"))
			}
			return backup.Export(cmd.Context(), client, config.Prefix, config.Events, cmd.OutOrStdout(), config.Say)
		}
		if config.From, err = bucket.Open(*from); err != nil {
			return usageError(cmd, fmt.Errorf("--from: %w", err))
		}
		// There is nothing to tidy up, and a write to a stalled reader would not heed the context.
		signal.Reset(os.Interrupt, syscall.SIGTERM)
		return backup.ExportCut(cmd.Context(), config, cmd.OutOrStdout())
	}
	return cmd
}
