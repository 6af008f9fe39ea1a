package main

import (
	"context"
	"fmt"
	"io"
	"math"
	"time"

	"github.com/spf13/cobra"

	"github.com/parcelwise/waybill/api"
)

type historyCommand struct {
	clientFlags
	from, limit uint64
}

func newHistoryCommand() *cobra.Command {
	var h historyCommand
	cmd := &cobra.Command{
		Use:   "history KEY FIELD",
		Short: "List the events of a history",
		Long: "History prints each event on a line: its position, when its write was first sent,\n" +
			"by which client, and the event. With --json each line is an object.",
		Example: "  waybill history parcel/1Z9 history",
		Args:    exactArgs(2),
		RunE: func(cmd *cobra.Command, args []string) error {
			return h.run(cmd.Context(), cmd.OutOrStdout(), cmd.ErrOrStderr(), args[0], args[1])
		},
	}
	h.register(cmd)
	cmd.Flags().Uint64Var(&h.from, "from", 1, "the first position to print")
	cmd.Flags().Uint64Var(&h.limit, "limit", 0, "the most events to print (default all)")
	return cmd
}

func (h *historyCommand) run(ctx context.Context, out, hints io.Writer, key, field string) error {
	c, err := h.dial(ctx)
	if err != nil {
		return err
	}
	defer c.Close()

	left := h.limit
	if left == 0 {
		left = math.MaxUint64
	}
	for from := max(h.from, 1); from != 0 && left > 0; {
		ctx, cancel := context.WithTimeout(ctx, h.timeout)
		page, err := c.History(ctx, key, field, from, int(min(left, api.MaxPageEvents)))
		cancel()
		if err != nil {
			return readFailure(key, err)
		}
		if len(page.Events) == 0 && from == 1 {
			fmt.Fprintf(hints, "%q has no events in %q. `waybill get` lists its fields.\n", key, field)
		}
		for _, event := range page.Events {
			if err := h.print(out, event); err != nil {
				return err
			}
		}
		from, left = page.Next, left-uint64(len(page.Events))
	}
	return nil
}

func (h *historyCommand) print(out io.Writer, event *api.Event) error {
	if h.json {
		return printMessageJSON(out, event)
	}
	sent := time.UnixMicro(int64(event.Seq)).UTC().Format("2006-01-02T15:04:05.000Z")
	_, err := fmt.Fprintf(out, "%d  %s  %s  %q\n", event.Position, sent, harmless(event.Client), event.Event)
	return err
}
