package main

import (
	"bufio"
	"cmp"
	"context"
	"fmt"
	"io"
	"math"

	"github.com/spf13/cobra"

	"github.com/parcelwise/waybill/api"
	"github.com/parcelwise/waybill/client"
)

func newListCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "list [--prefix PREFIX]",
		Short: "List records in the order of their keys",
		Long: "List prints a line for each record, with its key and its fields. A history appears as its length, in brackets.\n" +
			"It reflects every write that was acknowledged before it began.",
		Example: "  waybill list --prefix van/17/",
		Args:    exactArgs(0),
	}
	var flags clientFlags
	var options client.ListOptions
	cmd.Flags().StringVar(&options.Prefix, "prefix", "", "only the keys that start with this")
	cmd.Flags().StringVar(&options.After, "after", "", "only the keys above this `key`")
	limit := cmd.Flags().Uint64("limit", 0, "stop after this many records (default all)")
	flags.register(cmd)
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		c, err := flags.dial(cmd.Context())
		if err != nil {
			return err
		}
		defer c.Close()
		// The nodes make the next page while this one is printed.
		pages := make(chan []*api.KeyedRecord)
		ctx, stop := context.WithCancel(cmd.Context())
		defer stop()
		var errFetch error
		go func() {
			defer close(pages)
			errFetch = fetchListed(ctx, c, &flags, options, cmp.Or(*limit, math.MaxUint64), pages)
		}()
		out := bufio.NewWriter(cmd.OutOrStdout())
		for records := range pages {
			for _, record := range records {
				if flags.json {
					err = cmp.Or(err, printMessageJSON(out, record))
				} else {
					printListed(out, record)
				}
			}
			if err = cmp.Or(err, out.Flush()); err != nil {
				return err
			}
		}
		return errFetch
	}
	return cmd
}

func fetchListed(ctx context.Context, c *client.Client, flags *clientFlags, options client.ListOptions, left uint64, pages chan<- []*api.KeyedRecord) error {
	for {
		options.PageSize = int(min(left, api.MaxListRecords))
		timed, cancel := flags.inflow.withTimeout(ctx, flags.timeout)
		page, err := c.ListPage(timed, options)
		if cancel(); err != nil {
			return fmt.Errorf("listing: %s", plain(err))
		}
		select {
		case pages <- page.Records:
		case <-ctx.Done():
			return ctx.Err()
		}
		if left, options.After = left-uint64(len(page.Records)), page.Next; left == 0 || page.Next == "" {
			return nil
		}
	}
}

func printListed(out io.Writer, record *api.KeyedRecord) {
	fmt.Fprint(out, harmless(record.Key))
	printFields(out, "\t%s=%d", record.Counters)
	printFields(out, "\t%s=%q", record.States)
	printFields(out, "\t%s=[%d]", record.Histories)
	fmt.Fprintln(out)
}
