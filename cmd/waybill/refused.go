package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"slices"
	"strconv"
	"sync"
	"time"

	"github.com/spf13/cobra"
	"google.golang.org/protobuf/encoding/protojson"

	"github.com/parcelwise/waybill/api"
	"github.com/parcelwise/waybill/internal/base/sleep"
	"github.com/parcelwise/waybill/internal/base/timeout"
	"github.com/parcelwise/waybill/internal/control/admin"
	"github.com/parcelwise/waybill/internal/control/backup"
	"github.com/parcelwise/waybill/internal/control/backup/archive"
)

func newRefusedCommand() *cobra.Command {
	list := &cobra.Command{
		Use: "list", Aliases: []string{"ls"}, Short: "List the follow-ups that could not apply",
		Long: "List shows each follow-up that its record could not take, with the id of its write.\n" +
			"With --json it shows their operations too. It also shows the follow-ups that a forced recovery has lost, or left in doubt.",
	}
	var incomplete error
	show := showAs(list, func(client *admin.Client, ctx context.Context) (rows []refusedRow, err error) {
		rows, incomplete, err = listRefused(ctx, client)
		return rows, err
	}, printRefused).RunE
	list.RunE = func(cmd *cobra.Command, args []string) error {
		if err := show(cmd, args); err != nil {
			return err
		}
		return incomplete
	}
	return noun("refused", "List and clear follow-ups that could not apply", list, newRefusedClearCommand())
}

// refusedRow is one refused follow-up, and where it is kept.
type refusedRow struct {
	shard int
	*api.RefusedFollowUp
}

func (r refusedRow) MarshalJSON() ([]byte, error) {
	refused, err := protojson.Marshal(r.RefusedFollowUp)
	if err != nil {
		return nil, err
	}
	return json.Marshal(map[string]any{"shard": r.shard, "refused": json.RawMessage(refused)})
}

// findOwnerless returns the shards that have no owner once a failover would have ended, and how many there are in all.
func findOwnerless(ctx context.Context, client *admin.Client) (lost []int, count int, _ error) {
	ownerless := func(s admin.Shard) bool { return s.Owner == "" }
	shards, err := client.Shards(ctx)
	for end := time.Now().Add(timeout.Longest); err == nil && slices.ContainsFunc(shards, ownerless) && time.Now().Before(end); {
		if err = sleep.For(ctx, timeout.Heartbeat); err == nil {
			shards, err = client.Shards(ctx)
		}
	}
	if err != nil {
		return nil, 0, err
	}
	for number, s := range shards {
		if ownerless(s) {
			lost = append(lost, number)
		}
	}
	return lost, len(shards), nil
}

// findGone returns those of the ownerless shards that have no replica left. That takes every node's word, so it fails while one is down.
func findGone(ctx context.Context, client *admin.Client, ownerless []int) (gone []int, _ error) {
	if len(ownerless) == 0 {
		return nil, nil
	}
	// A node that is known to be down is not waited for. Those that are up get all the time that they need.
	looking, cancel := context.WithTimeout(ctx, 2*timeout.Longest)
	defer cancel()
	nodes, err := client.Nodes(looking)
	if err != nil {
		return nil, err
	}
	if i := slices.IndexFunc(nodes, func(n admin.Node) bool { return !n.Up }); i >= 0 {
		return nil, fmt.Errorf("%s does not answer", nodes[i].Name)
	}
	asker := *client
	losses, err := backup.Losses(ctx, &asker, backup.Keep)
	for _, loss := range losses {
		if loss.Survivor == "" {
			gone = append(gone, int(loss.Shard))
		}
	}
	return gone, err
}

// askOwned asks all shards but the lost. If others turn out to have no owner meanwhile, it gives up and names them.
func askOwned(ctx context.Context, client *admin.Client, count int, lost []int) (lists [][]*api.RefusedFollowUp, more []int, err error) {
	ctx, stop := context.WithCancel(ctx)
	var watching sync.WaitGroup
	watcher := *client
	watching.Go(func() {
		defer stop()
		for len(more) == 0 && sleep.For(ctx, timeout.Contact) == nil {
			found, _, _ := findOwnerless(ctx, &watcher) // The shards' own calls meet any error that lasts.
			more = slices.DeleteFunc(found, func(shard int) bool { return slices.Contains(lost, shard) })
		}
	})
	lists, _, err = client.AllRefused(ctx, count, lost...)
	stop()
	watching.Wait()
	return lists, more, err
}

// listRefused leaves out the shards that have no owner, and then says in incomplete what may be missing.
func listRefused(ctx context.Context, client *admin.Client) (rows []refusedRow, incomplete, _ error) {
	more, count, err := findOwnerless(ctx, client)
	if err != nil {
		return nil, nil, err
	}
	var lost []int
	var lists [][]*api.RefusedFollowUp
	for again := true; again; again = len(more) > 0 {
		lost = slices.Sorted(slices.Values(append(lost, more...)))
		lists, more, err = askOwned(ctx, client, count, lost)
	}
	if err != nil {
		return nil, nil, err
	}
	if len(lost) > 0 {
		incomplete = fmt.Errorf("the list leaves out shards %v, which have no owner: start their nodes, or see `waybill shard recover`", lost)
	}
	gone, err := findGone(ctx, client, lost)
	if err != nil {
		incomplete = fmt.Errorf("%w\nIt may also lack follow-ups whose writes are lost with those shards: %w", incomplete, err)
	}
	orphans, err := client.Orphans(ctx, count, gone, lost)
	if err != nil {
		return nil, nil, err
	}
	rows = []refusedRow{}
	for shard, list := range lists {
		for _, refused := range append(list, orphans[shard]...) {
			rows = append(rows, refusedRow{shard, refused})
		}
	}
	return rows, incomplete, nil
}

func printRefused(w io.Writer, rows []refusedRow) {
	fmt.Fprintln(w, "SHARD\tPOSITION\tTIME\tKEY\tCLIENT\tSEQ\tREASON")
	for _, r := range rows {
		at := time.UnixMicro(int64(r.Time)).UTC().Format(time.RFC3339)
		fmt.Fprintf(w, "%d\t%d\t%s\t%q\t%q\t%d\t%q\n", r.shard, r.Position, at, r.FollowUp.GetKey(), r.Client, r.Seq, r.why())
	}
}

func (r refusedRow) why() string {
	gap := r.Gap
	if gap == nil && r.Part && r.InDoubt {
		return "this is a part of a write: " + r.Reason
	} else if gap == nil {
		return r.Reason
	}
	span := "up to " + archive.Describe(gap.Through)
	if gap.After != 0 {
		span = "after " + archive.Describe(gap.After) + " and " + span
	}
	if gap.Parts {
		span += ". They are the commits of writes' parts, or the releases of their locks, so those writes may be torn"
	}
	return fmt.Sprintf("%s: %d from shard %d to shard %d, written %s", r.Reason, gap.Count, gap.Source, gap.Target, span)
}

func newRefusedClearCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "clear SHARD --through POSITION",
		Short: "Drop refused follow-ups that have been dealt with",
		Long: "Clear drops a shard's refused follow-ups up to a position, for good. It does not apply them:\n" +
			"first make what they should have done by ordinary writes.",
		Args:              exactArgs(1),
		ValidArgsFunction: cobra.NoFileCompletions,
	}
	client := adminClient(cmd)
	through := cmd.Flags().Uint64("through", 0, "the last `position` to drop, as the list shows it")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		shard, err := strconv.Atoi(args[0])
		if err != nil {
			return usageError(cmd, fmt.Errorf("%q is not a shard's number", args[0]))
		}
		if *through == 0 {
			return usageError(cmd, errors.New("--through is required"))
		}
		if err := client.ClearRefused(cmd.Context(), shard, *through); err != nil {
			return err
		}
		fmt.Fprintf(cmd.OutOrStdout(), "shard %d is cleared through position %d\n", shard, *through)
		return nil
	}
	return cmd
}
