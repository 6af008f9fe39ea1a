package main

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"strings"

	"github.com/spf13/cobra"

	"github.com/parcelwise/waybill/internal/audit"
	"github.com/parcelwise/waybill/internal/trace"
)

func newAuditCommand() *cobra.Command {
	var options audit.Options
	var chart, key string
	var asJSON, dump bool
	cmd := &cobra.Command{
		Use:   "audit DIR...",
		Short: "Check what clients sent and got back against each promise",
		Long: "Audit reads the *.trace and *.jsonl files of one run, from any cluster, and prints\n" +
			"a verdict for each promise. It exits non-zero if one was broken.\n" +
			"docs/traces.md says how to record a run.",
		Args: cobra.MinimumNArgs(1),
		RunE: func(cmd *cobra.Command, paths []string) error {
			if dump || key != "" {
				return dumpTraces(cmd.OutOrStdout(), paths, key)
			}
			report, err := audit.Run(cmd.Context(), paths, options)
			if err != nil {
				return err
			}
			if asJSON {
				err = json.NewEncoder(cmd.OutOrStdout()).Encode(report)
			} else {
				report.Print(cmd.OutOrStdout())
			}
			if chart != "" {
				err = errors.Join(err, os.WriteFile(chart, report.Chart(), 0o644))
			}
			if broken := report.Broken(); len(broken) > 0 {
				err = errors.Join(err, fmt.Errorf("broken promises: %s", strings.Join(broken, ", ")))
			}
			return err
		},
	}
	flags := cmd.Flags()
	flags.StringVar(&chart, "chart", "", "draw waits over time, with the faults marked, in this SVG file")
	flags.BoolVar(&asJSON, "json", false, "print the report as JSON")
	flags.BoolVar(&dump, "dump", false, "print the trace as JSON lines, and do not audit it")
	flags.StringVar(&key, "dump-key", "", "the same, for one key")
	flags.IntVar(&options.Workers, "workers", 0, "cores to use (default all, up to 8)")
	flags.StringVar(&options.TempDir, "temp-dir", "", "where to put scratch files, about twice the trace's size")
	flags.Int64Var(&options.SampleSize, "sample", 2_000_000, "about how many exchanges Porcupine checks")
	return cmd
}

func dumpTraces(out io.Writer, paths []string, key string) error {
	files, err := trace.Find(paths...)
	for _, file := range files {
		if err := trace.Dump(out, file, key); err != nil {
			return err
		}
	}
	return err
}
