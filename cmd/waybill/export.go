package main

import (
	"errors"
	"fmt"
	"io"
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
	cmd.PreRunE = nil // With --from no node is asked, so a token in the environment plays no part.
	cmd.RunE = func(cmd *cobra.Command, args []string) (err error) {
		out := &watchedOutput{Writer: cmd.OutOrStdout()}
		defer func() {
			if err != nil {
				out.breakOff()
			}
		}()
		if !flags.Changed("from") {
			if err := loadAccess(cmd, args); err != nil {
				return err
			}
			if flags.Changed("at") {
				return usageError(cmd, errors.New("--at needs --from: only a backup has the records of an earlier time"))
			}
			return backup.Export(cmd.Context(), client, config.Prefix, config.Events, out, config.Say)
		}
		if config.From, err = bucket.Open(*from); err != nil {
			return usageError(cmd, fmt.Errorf("--from: %w", err))
		}
		// There is nothing to tidy up, and a write to a stalled reader would not heed the context.
		signal.Reset(os.Interrupt, syscall.SIGTERM)
		return backup.ExportCut(cmd.Context(), config, out)
	}
	return cmd
}

type watchedOutput struct {
	io.Writer
	begun bool
}

func (o *watchedOutput) Write(data []byte) (int, error) {
	o.begun = o.begun || len(data) > 0
	return o.Writer.Write(data)
}

// breakOff leaves an unfinished line if there is no output yet, or a program that reads it would see an export without records.
func (o *watchedOutput) breakOff() {
	if file, ok := o.Writer.(*os.File); ok {
		if info, err := file.Stat(); err != nil || info.Mode()&os.ModeCharDevice != 0 {
			return // A person at a terminal sees the error.
		}
	}
	if !o.begun {
		_, _ = io.WriteString(o, "{") // The export has failed with its own error.
	}
}
