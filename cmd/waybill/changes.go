package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/time/rate"

	"github.com/parcelwise/waybill/api"
	"github.com/parcelwise/waybill/client"
	"github.com/parcelwise/waybill/internal/base/sleep"
	"github.com/parcelwise/waybill/internal/base/timeout"
	"github.com/parcelwise/waybill/internal/control/sink"
)

type changesCommand struct {
	clientFlags
	options                    client.ChangeOptions
	cursorFile, to, from, part string

	share sink.Share
	open  func(context.Context) (sink.Sink, error)
	say   func(string)
	pace  sink.Pace
	// warnings keeps a lasting trouble from filling the log.
	warnings rate.Sometimes
	// lastPut is when the destination last worked, if it ever has, or was given more time.
	lastPut time.Time
	// first is the page that fixed a start at the present. A later request would get a later start, and skip the changes between.
	first *api.ChangePage
}

func newChangesCommand() *cobra.Command {
	c := &changesCommand{warnings: rate.Sometimes{Interval: 10 * time.Second}}
	cmd := &cobra.Command{
		Use:   "changes [--cursor-file FILE | --to URL] [--follow]",
		Short: "Print every change, or copy each to PostgreSQL or Kafka exactly once",
		Long: "Changes gives every applied write, follow-up and expiry, in order for each key. Without --follow, it ends\n" +
			"once it has all that were acknowledged before it began. The next run goes on from there.\n\n" +
			"With --to, the destination keeps the cursor, and has each change once through any crash.\n" +
			"Otherwise each is a line of JSON. A crash can then print the last lines again, with the same key, position and lineage.",
		Example: "  waybill changes --cursor-file billing.cursor --prefix parcel/\n" +
			"  waybill changes --follow --from records --to 'postgres://waybill@db/warehouse?table=parcel_changes'\n" +
			"  waybill changes --follow --part 1/4 --to kafka://broker1:9092,broker2:9092/parcel-changes",
		Args: exactArgs(0),
		RunE: func(cmd *cobra.Command, _ []string) error {
			if err := c.prepare(cmd); err != nil {
				return usageError(cmd, err)
			}
			return c.run(cmd.Context())
		},
	}
	c.register(cmd)
	flags := cmd.Flags()
	flags.StringVar(&c.cursorFile, "cursor-file", "", "a `file` that keeps the place from one run to the next")
	flags.StringVar(&c.to, "to", "", "a destination's `URL`: postgres://… or kafka://…")
	flags.BoolVar(&c.options.Follow, "follow", false, "keep going")
	flags.StringVar(&c.from, "from", "oldest", "where to start without a cursor: oldest, now, a time in RFC 3339 (once the upgrade is finalized), or records for each record and then its changes")
	flags.StringVar(&c.options.Prefix, "prefix", "", "only the keys that start with this")
	flags.StringVar(&c.part, "part", "1/1", "only the `i/n`th part of the shards, so that n consumers share the work")
	flags.StringVar(&c.options.Name, "consumer", "", "the `name` under which metrics show the lag (default: with --to and --follow, one made from the URL)")
	flags.BoolVar(&c.options.AcceptLoss, "accept-loss", false, "go on as --from says, where the cursor is too old or from before a recovery or a restore")
	_ = flags.SetAnnotation("accept-loss", onlyTyped, nil)
	_ = flags.MarkHidden("json")
	cmd.MarkFlagsMutuallyExclusive("cursor-file", "to")
	return cmd
}

func (c *changesCommand) prepare(cmd *cobra.Command) error {
	o := &c.options
	from, known := api.ChangesRequest_From_value[strings.ToUpper(c.from)]
	if !known {
		var err error
		if o.Since, err = time.Parse(time.RFC3339, strings.ToUpper(c.from)); err != nil {
			return errors.New("--from must be oldest, now or records, or a time such as 2027-01-09T14:30:00Z")
		}
	}
	_, _ = fmt.Sscanf(c.part, "%d/%d", &o.Part, &o.Parts)
	if fmt.Sprintf("%d/%d", o.Part, o.Parts) != c.part || o.Parts == 0 || o.Part > o.Parts {
		return errors.New("--part must be such as 1/4, for the first of four")
	}
	c.share = sink.NewShare(o.Prefix, o.Part, o.Parts)
	o.From, c.say = api.ChangesRequest_From(from), sayTo(cmd)
	c.open = func(context.Context) (sink.Sink, error) { return sink.OpenLines(cmd.OutOrStdout(), c.cursorFile) }
	if c.to != "" {
		c.open = func(ctx context.Context) (sink.Sink, error) { return sink.Open(ctx, c.to, c.share, c.pace.Time()) }
		o.PageSize = c.pace.Size
	}
	return nil
}

func (c *changesCommand) warn(format string, args ...any) {
	c.warnings.Do(func() { c.say(fmt.Sprintf(format, args...)) })
}

func (c *changesCommand) run(ctx context.Context) error {
	cluster, err := c.dial(ctx)
	if err != nil {
		return err
	}
	defer cluster.Close()
	c.awaitsToken.Store(c.options.Follow)
	if c.to != "" && c.options.Follow {
		c.options.Name = cmp.Or(c.options.Name, c.madeUpName())
	}
	c.options.OnTrouble = func(err error) { c.warn("asking another node: %s", plain(err)) }
	for {
		err := c.copy(ctx, cluster)
		switch {
		case err == nil || ctx.Err() != nil && c.options.Follow:
			return nil
		case errors.Is(err, client.ErrLostPlace) && c.resumesWithTime():
			return fmt.Errorf("%s\nA time can start only a consumer without a cursor. Drop the cursor, or give --accept-loss with --from oldest, now or records", lostPlace(err))
		case errors.Is(err, client.ErrLostPlace):
			return fmt.Errorf("%s\nTo go on all the same, add --accept-loss. With --from records, the shards concerned then give their records again", lostPlace(err))
		case !errors.As(err, new(sinkError)) || errors.Is(err, sink.ErrUnfit) || c.lastPut.IsZero() && !errors.Is(err, sink.ErrOvertaken),
			!c.options.Follow && time.Since(c.lastPut) > timeout.Outage:
			return errors.New(plain(err))
		}
		c.warn("starting again from the destination's cursor: %v", err)
		if err := sleep.For(ctx, time.Second); err != nil && !c.options.Follow {
			return err
		}
	}
}

// resumesWithTime reports whether --from can't say where lost shards go on, as a request has either a cursor or a time.
func (c *changesCommand) resumesWithTime() bool {
	return c.options.Cursor != "" && !c.options.Since.IsZero()
}

// madeUpName is one that the token may give its consumer.
func (c *changesCommand) madeUpName() string {
	name := sink.Name(c.to, c.share)
	if !c.access.narrow {
		return name
	}
	name = c.access.name + "/" + name
	if len(name) > api.MaxClientSize {
		return c.access.name
	}
	return name
}

func lostPlace(err error) string {
	refusal, _ := errors.AsType[*client.RefusedError](err)
	return fmt.Sprintf("%v: %s", refusal.Cause, refusal.Reason)
}

// A sinkError is the destination's.
type sinkError struct{ error }

func (e sinkError) Unwrap() error { return e.error }

// copy opens the destination, and goes on from its cursor until anything fails.
func (c *changesCommand) copy(ctx context.Context, cluster *client.Client) error {
	began := time.Now()
	out, err := c.open(ctx)
	if errors.Is(err, sink.ErrUnfinished) && (c.pace.Extend(time.Since(began)) || c.lastPut.IsZero()) {
		c.lastPut = time.Now()
	}
	if err != nil {
		return sinkError{err}
	}
	defer out.Close()
	c.options.Cursor, c.lastPut = out.Cursor(), cmp.Or(c.lastPut, time.Now())
	if c.options.Cursor == "" && c.first != nil {
		if err := c.put(ctx, out, c.first); err != nil {
			return sinkError{err}
		}
		c.options.Cursor = c.first.Cursor
	}
	c.options.AcceptLoss = c.options.AcceptLoss && !c.resumesWithTime()

	ctx, giveUp := context.WithCancelCause(ctx)
	defer giveUp(nil)
	patience := time.AfterFunc(c.timeout, func() {
		if !c.options.Follow {
			giveUp(fmt.Errorf("some changes could not be read for %v: the next run goes on from here", c.timeout))
		}
	})
	defer patience.Stop()
	var through uint64
	for page, err := range cluster.Changes(ctx, c.options) {
		if err != nil {
			return cmp.Or(context.Cause(ctx), err)
		}
		if c.first == nil && c.options.Cursor == "" && c.options.From == client.FromNow {
			c.first = page
		}
		// New writes to other shards bring the end no nearer.
		progress := len(page.Stuck) == 0 || page.Through > through || page.More && len(page.Changes) > 0
		if through = page.Through; progress {
			patience.Stop()
		}
		if err := c.put(ctx, out, page); err != nil {
			return sinkError{err}
		}
		if progress {
			patience.Reset(c.timeout)
		}
	}
	return nil
}

func (c *changesCommand) put(ctx context.Context, out sink.Sink, page *api.ChangePage) error {
	// A put that fails may have saved the cursor all the same, and no later page lists these.
	if len(page.Lost) > 0 {
		c.say(fmt.Sprintf("accepted a loss in these shards: %v", page.Lost))
	}
	began := time.Now()
	ctx, cancel := context.WithTimeout(ctx, c.pace.Time())
	defer cancel()
	err := out.Put(ctx, page)
	if c.pace.Note(page, time.Since(began), err) {
		c.lastPut = time.Now()
	}
	if err != nil {
		return err
	}
	c.lastPut, c.options.AcceptLoss = time.Now(), c.options.AcceptLoss && page.More
	const idleLag = 5 * timeout.Tick
	if len(page.Stuck) > 0 && page.Through+uint64((idleLag+timeout.Ownerless).Microseconds()) < page.Now {
		c.warn("the owners of these shards, and perhaps of others, are away or lack their next changes: %v", page.Stuck)
	}
	return nil
}
