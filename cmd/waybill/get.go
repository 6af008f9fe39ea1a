package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"strconv"
	"text/tabwriter"
	"time"

	"github.com/spf13/cobra"

	"github.com/parcelwise/waybill/api"
	"github.com/parcelwise/waybill/client"
)

func newGetCommand() *cobra.Command {
	var flags clientFlags
	var maxStale time.Duration
	cmd := &cobra.Command{
		Use:     "get KEY",
		Short:   "Read a record",
		Long:    "Get prints the fields of a record. It reflects every write that was acknowledged before it,\nor over --max-stale before it.",
		Example: "  waybill get parcel/1Z9",
		Args:    exactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			return flags.once(cmd.Context(), func(ctx context.Context, c *client.Client) error {
				record, err := c.MaxStale(maxStale).Get(ctx, args[0])
				if err != nil {
					return readFailure(args[0], err)
				}
				if flags.json {
					return printMessageJSON(cmd.OutOrStdout(), record)
				}
				return printRecord(cmd.OutOrStdout(), record)
			})
		},
	}
	flags.register(cmd)
	addMaxStale(cmd.Flags(), &maxStale)
	return cmd
}

func readFailure(key string, err error) error {
	if errors.Is(err, client.ErrNotFound) {
		return fmt.Errorf("the key %q was never written, or has expired", key)
	}
	return fmt.Errorf("reading %q: %s", key, plain(err))
}

func printRecord(out io.Writer, record *api.Record) error {
	table := tabwriter.NewWriter(out, 0, 0, 2, ' ', 0)
	printFields(table, "%s\tcounter\t%d\n", record.Counters)
	printFields(table, "%s\tstate\t%q\n", record.States)
	printFields(table, "%s\thistory\tlength %d\n", record.Histories)
	if record.ExpiresAt != 0 {
		fmt.Fprintln(table, describeExpiry(record.ExpiresAt))
	}
	return table.Flush()
}

// harmless quotes a name that could steer the terminal or break the table. Any client can choose one.
func harmless(name string) string {
	if quoted := strconv.Quote(name); quoted != `"`+name+`"` {
		return quoted
	}
	return name
}

func printFields[V any](out io.Writer, format string, fields map[string]V) {
	for _, name := range slices.Sorted(maps.Keys(fields)) {
		fmt.Fprintf(out, format, harmless(name), fields[name])
	}
}
