package main

import (
	"fmt"
	"io"
	"os"
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"

	"github.com/parcelwise/waybill/internal/control/backup"
)

func newImportCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "import FILE",
		Short: "Create records from an export or a CSV file",
		Long: "Import reads what `waybill export --events` prints, or a CSV file with a header. A FILE of - is the standard input.\n" +
			"It checks the whole file first, and changes nothing if a line is bad. It never changes a record that exists.\n" +
			"If it is stopped, run it again: it then creates each remaining record once, and finishes any that it had begun.\n\n" +
			"In CSV, a column that no flag names is a counter if it has only whole numbers, and a state if it has no numbers.\n" +
			"A column named expires_at has the record's deadline.",
		Args: exactArgs(1),
	}
	client, config := adminClient(cmd), backup.ImportConfig{Say: sayTo(cmd)}
	flags, options := cmd.Flags(), &config.Options
	flags.StringVar(&options.Key, "key", "", "the `column` of CSV that has the keys (default \"key\")")
	flags.StringVar(&options.Prefix, "key-prefix", "", "a `text` to put before each key of CSV, such as parcel/")
	flags.StringSliceVar(&options.Counters, "counters", nil, "the `columns` of CSV that are counters")
	flags.StringSliceVar(&options.States, "states", nil, "the `columns` of CSV that are states")
	flags.StringSliceVar(&options.Histories, "histories", nil, "the `columns` of CSV that have an event in each row")
	flags.StringSliceVar(&options.Ignored, "ignore", nil, "the `columns` of CSV to leave out")
	flags.StringVar(&options.Encoding, "encoding", "", "the file's `encoding`, such as windows-1252, if it has no byte order mark (default UTF-8)")
	flags.BoolVar(&options.NoTotals, "no-totals", false, "take a row of CSV for a record even if it has the sum of the rows above")
	flags.BoolVar(&options.NoFinalNewline, "no-final-newline", false, "take the last line of CSV for whole although it has no line break")
	flags.BoolVar(&config.DryRun, "dry-run", false, "only check the file, and say how it is understood")
	flags.StringVar(&config.Label, "label", "", "a `text` that makes this a new import of a file that was imported before")
	flags.StringVar(&config.Scratch, "scratch", "", "a `directory` with room for the file, twice over if --histories is given (default the system's)")
	asJSON := flags.Bool("json", false, "print JSON")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		if config.File = cmd.InOrStdin(); args[0] != "-" {
			file, err := os.Open(args[0])
			if err != nil {
				return err
			}
			defer file.Close()
			config.File = file
		}
		// There is nothing to tidy up, and a read of a stalled pipe would not heed the context.
		signal.Reset(os.Interrupt, syscall.SIGTERM)
		result, err := backup.Import(cmd.Context(), client, config)
		if err != nil {
			return err
		}
		if *asJSON {
			return printHarmlessJSON(cmd.OutOrStdout(), result)
		}
		printImported(cmd.OutOrStdout(), result, config.DryRun)
		return nil
	}
	return cmd
}

func printImported(out io.Writer, result *backup.Imported, dryRun bool) {
	if result.Refused > 0 {
		fmt.Fprintf(out, "%d follow-ups are refused, and must be settled by hand\n", result.Refused)
	}
	if dryRun {
		fmt.Fprintf(out, "the file is good, and has %d records\n", result.Records)
		return
	}
	fmt.Fprintf(out, "created %d records", result.Created)
	if result.Earlier > 0 {
		fmt.Fprintf(out, ", %d of them in an earlier run", result.Earlier)
	}
	if fmt.Fprintln(out); result.Existed > 0 {
		fmt.Fprintf(out, "left out %d records whose keys were taken\n", result.Existed)
	}
	if result.Expired > 0 {
		fmt.Fprintf(out, "left out %d records that were past their deadlines\n", result.Expired)
	}
}
