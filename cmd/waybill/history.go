package main

import (
	"cmp"
	"context"
	"errors"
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
	last        int
	order       string
	follow      bool
	maxStale    time.Duration
}

func newHistoryCommand() *cobra.Command {
	var h historyCommand
	cmd := &cobra.Command{
		Use:   "history KEY FIELD",
		Short: "List the events of a history",
		Long: "History prints each event on a line: its position, when its write was first sent,\n" +
			"by which client, and the event. With --json each line is an object.",
		Example: "  waybill history parcel/1Z9 history\n  waybill history feed/delivered events --last 20 --follow",
		Args:    exactArgs(2),
		RunE: func(cmd *cobra.Command, args []string) error {
			if cmd.Flags().Changed("last") && (h.last < 1 || h.last > api.MaxPageEvents) {
				return usageError(cmd, fmt.Errorf("--last must be from 1 to %d", api.MaxPageEvents))
			}
			if h.order != "oldest" && h.order != "newest" {
				return usageError(cmd, errors.New("--order must be oldest or newest"))
			}
			if h.order == "newest" && (h.last > 0 || h.follow) {
				return usageError(cmd, errors.New("--order newest goes without --last and --follow: --limit says how many events to print"))
			}
			return h.run(cmd.Context(), cmd.OutOrStdout(), cmd.ErrOrStderr(), args[0], args[1])
		},
	}
	h.register(cmd)
	addMaxStale(cmd.Flags(), &h.maxStale)
	cmd.Flags().Uint64Var(&h.from, "from", 0, "the first position to print (default the first in the order)")
	cmd.Flags().StringVar(&h.order, "order", "oldest", "which event to print first: oldest or newest")
	cmd.Flags().Uint64Var(&h.limit, "limit", 0, "the most events to print (default all)")
	cmd.Flags().IntVar(&h.last, "last", 0, "print only so many of the newest events, up to 1000")
	cmd.Flags().BoolVarP(&h.follow, "follow", "f", false, "wait for more events, and print them as they come")
	cmd.MarkFlagsMutuallyExclusive("from", "last")
	return cmd
}

func (h *historyCommand) run(ctx context.Context, out, hints io.Writer, key, field string) error {
	c, err := h.dial(ctx)
	if err != nil {
		return err
	}
	defer c.Close()
	c = c.MaxStale(h.maxStale)

	from, left := h.from, cmp.Or(h.limit, math.MaxUint64)
	show := func(page *api.HistoryPage) error {
		if len(page.GetEvents()) == 0 && from <= 1 {
			fmt.Fprintf(hints, "%q has no events in %q. `waybill get` lists its fields.\n", key, field)
		}
		for _, event := range page.GetEvents()[:min(left, uint64(len(page.GetEvents())))] {
			if err := h.print(out, event); err != nil {
				return err
			}
			left--
		}
		return nil
	}
	consumer, readPage := c.ConsumeFrom(key, field, from), c.History
	if h.order == "newest" {
		consumer, readPage = c.ConsumeNewestFirst(key, field, from), c.HistoryNewestFirst
	}
	switch {
	case h.last > 0 && h.follow:
		consumer = c.ConsumeLast(key, field, h.last)
	case h.last > 0:
		ctx, cancel := h.inflow.withTimeout(ctx, h.timeout)
		defer cancel()
		page, err := c.Last(ctx, key, field, h.last)
		if err != nil {
			return readFailure(key, err)
		}
		return show(page)
	case !h.follow:
		ctx, cancel := h.inflow.withTimeout(ctx, h.timeout)
		defer cancel()
		page, err := readPage(ctx, key, field, from, int(min(left, api.MaxPageEvents)))
		if err != nil {
			return readFailure(key, err)
		}
		if page.GetNext() == 0 || uint64(len(page.Events)) == left {
			return show(page)
		}
		// It takes several pages, and only a cursor makes sure that those are of one history.
	}
	for left > 0 {
		var page *api.HistoryPage
		if h.follow {
			page, err = consumer.Next(ctx)
		} else {
			ctx, cancel := h.inflow.withTimeout(ctx, h.timeout)
			page, err = consumer.Next(ctx)
			cancel()
		}
		if h.follow && ctx.Err() != nil || err == io.EOF {
			return nil // An interrupt is the way to stop following.
		}
		if err != nil {
			return readFailure(key, err)
		}
		if err := show(page); err != nil {
			return err
		}
		if page.Next == 0 && !h.follow {
			break
		}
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
