package main

import (
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/parcelwise/waybill/internal/verify/audit"
	"github.com/parcelwise/waybill/internal/verify/trace"
)

func newAuditCommand() *cobra.Command {
	var options audit.Options
	var chart, key, self string
	var asJSON, dump bool
	cmd := &cobra.Command{
		Use:   "audit DIR...",
		Short: "Check what clients sent and got back against each promise",
		Long: "Audit reads the *.trace and *.jsonl files of one run, from any cluster, and prints\n" +
			"a verdict for each promise. It exits non-zero if one was broken.\n" +
			"internal/verify/trace/README.md says how to record a run.",
		Args: someArgs("directory of traces"),
		RunE: func(cmd *cobra.Command, paths []string) (err error) {
			if dump || key != "" {
				return dumpTraces(cmd.OutOrStdout(), paths, key)
			}
			if len(options.Hosts) > 0 {
				options.Host = slices.Index(options.Hosts, self)
				if options.Host < 0 {
					return usageError(cmd, errors.New("--self must be one of --hosts"))
				}
				_, port, _ := net.SplitHostPort(self)
				if options.Listener, err = net.Listen("tcp", ":"+port); err != nil {
					return err
				}
				defer options.Listener.Close()
			}
			report, err := audit.Run(cmd.Context(), paths, options)
			if err != nil {
				return err
			}
			if report == nil {
				fmt.Fprintln(cmd.ErrOrStderr(), "the findings went to", options.Hosts[0], "which prints the report")
				return nil
			}
			if asJSON {
				report.Print(cmd.ErrOrStderr())
				err = printLineOfJSON(cmd.OutOrStdout(), report)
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
	flags.BoolVar(&asJSON, "json", false, "print the report as JSON, and the one for people on stderr")
	flags.BoolVar(&dump, "dump", false, "print the trace as JSON lines, and do not audit it")
	flags.StringVar(&key, "dump-key", "", "the same, for one key")
	flags.IntVar(&options.Workers, "workers", 0, "cores to use (default all, up to 8)")
	flags.StringVar(&options.TempDir, "temp-dir", "", "where to put scratch files, about twice the trace's size")
	flags.Int64Var(&options.SampleSize, "sample", 2_000_000, "about how many exchanges Porcupine checks")
	flags.StringSliceVar(&options.Hosts, "hosts", nil, "share the audit among these HOST:PORTs, each with its own trace files; the first reports (listens on all interfaces, without authentication)")
	flags.StringVar(&self, "self", "", "which of --hosts this is")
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
