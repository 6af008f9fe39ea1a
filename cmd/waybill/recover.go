package main

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/spf13/cobra"

	"github.com/parcelwise/waybill/internal/control/admin"
	"github.com/parcelwise/waybill/internal/control/backup"
	"github.com/parcelwise/waybill/internal/control/backup/archive"
	"github.com/parcelwise/waybill/internal/control/backup/feed"
)

func newShardRecoverCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "recover [--accept-loss] [--old-machines-off] [--drop-in-doubt] [--old-events keep|drop]",
		Short: "Revive the shards that have lost most of their disks",
		Long: "Recover revives each shard that has lost its majority for good, from its most advanced replica.\n" +
			"Acknowledged writes that only the lost disks had are gone. Without --accept-loss it only says what it would do.\n\n" +
			"Every node must answer, so first start those that lost their disks, on empty directories.",
		Args: exactArgs(0),
	}
	client := adminClient(cmd)
	// This brings back a shard that has lost its majority. It is off because acknowledged writes may be lost for
	// good. Give it only when the missing disks will never return: journal/backup.md.
	accept := cmd.Flags().Bool("accept-loss", false, "do it, and give up what the survivors lack")
	_ = cmd.Flags().SetAnnotation("accept-loss", onlyTyped, nil) // It fails only for an unknown flag.
	// This keeps a write that was refused from turning out applied. It is off because most writes in doubt were acknowledged.
	// Give it if the survivor was cut off while the lost disks went on: journal/bugs/recovery-applies-a-refused-write.md.
	drop := cmd.Flags().Bool("drop-in-doubt", false, "also give up the writes that no survivor knows to have committed")
	// This lets a recovery go on though other machines have taken the place of half of the nodes. It is off because old
	// machines that still run would serve on. Give it once they are off: journal/bugs/old-disks-serve-after-recovery.md.
	oldAreOff := cmd.Flags().Bool("old-machines-off", false, "state that the machines which others have replaced are off")
	_ = cmd.Flags().SetAnnotation("old-machines-off", onlyTyped, nil) // It fails only for an unknown flag.
	// This lets a recovery go on in a cluster that has had trust-disks on. It is off because the lost disks would
	// serve old data if they booted again. Give it once they never can: journal/trusted-disks.md.
	oldAreWiped := cmd.Flags().Bool("old-disks-wiped", false, "state that the lost disks are wiped or destroyed, as trust-disks demands once the upgrade is finalized")
	_ = cmd.Flags().SetAnnotation("old-disks-wiped", onlyTyped, nil)
	var wasAhead *time.Duration
	wasAheadFlag(cmd, &wasAhead)
	// This decides on events that only an old copy has. It has no default, because to keep them may bring back deleted events, and to
	// drop them may lose live ones. Give it when the verb asks: journal/bugs/recovery-passes-over-a-sound-copy.md.
	var oldEvents feed.OldEvents
	cmd.Flags().Func("old-events", "`keep` or drop the events in doubt, which only an old copy has", func(text string) error {
		if oldEvents = feed.OldEvents(text); oldEvents != feed.KeepOldEvents && oldEvents != feed.DropOldEvents {
			return errors.New("give keep or drop")
		}
		return nil
	})
	_ = cmd.Flags().SetAnnotation("old-events", onlyTyped, nil)
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		out, inDoubt := cmd.OutOrStdout(), backup.InDoubt(*drop)
		losses, err := backup.Losses(cmd.Context(), client, inDoubt)
		if errors.Is(err, backup.ErrMoving) && *accept {
			if err := backup.MendCatalog(cmd.Context(), client, sayTo(cmd)); err != nil {
				return err
			}
			if losses, err = backup.Losses(cmd.Context(), client, inDoubt); err != nil {
				return err
			}
		}
		if err != nil {
			return fmt.Errorf("%w\nNothing was changed", err)
		}
		keepers, err := backup.FindLostKeepers(cmd.Context(), client)
		if err != nil {
			return fmt.Errorf("%w\nNothing was changed", err)
		}
		var undecided error
		for i, loss := range losses {
			printLoss(out, loss)
			doubted, err := printHoles(cmd, client, loss)
			if err != nil {
				return fmt.Errorf("%w\nNothing was changed", err)
			}
			if losses[i].OldEvents = oldEvents; doubted > 0 && oldEvents == "" {
				undecided = errors.New(feed.AskOldEvents)
			}
		}
		if len(losses) > 0 {
			for _, advice := range losses[0].SetAside {
				fmt.Fprintln(out, advice)
			}
		}
		if keepers.Lost {
			fmt.Fprintln(out, "most keepers have lost their disks. --accept-loss chooses new ones, which by itself loses nothing")
		}
		printDoubts(out, losses, inDoubt)
		if err := errors.Join(undecided, checkGivenUp(losses, keepers, *oldAreOff, *oldAreWiped)); err != nil {
			if *accept {
				return fmt.Errorf("%w\nNo shard was revived", err)
			}
			fmt.Fprintln(out, err)
		}
		switch {
		case len(losses) == 0:
			fmt.Fprintln(out, "no shard has lost its majority")
		case !*accept:
			fmt.Fprintf(out, "%d shards have lost their majority. Nothing was changed: give --accept-loss to revive them\n", len(losses))
		}
		if !*accept {
			return nil
		}
		if err := keepers.Drop(cmd.Context(), client, sayTo(cmd)); err != nil {
			return err
		}
		err = backup.Recover(cmd.Context(), client, losses, inDoubt, wasAhead, sayTo(cmd))
		if gone, some := errors.AsType[backup.Gone](err); some {
			return errors.Join(gone, reconcileTheRest(cmd, client, gone))
		}
		if err != nil {
			return err
		}
		lost, err := backup.Reconcile(cmd.Context(), client, nil, sayTo(cmd))
		if errors.Is(err, backup.ErrRetired) {
			fmt.Fprintln(out, "all shards are whole, and the cluster stays retired. If you open it, run this again to list the follow-ups that were lost")
			return nil
		}
		fmt.Fprintln(out, "all shards serve")
		if err != nil {
			return fmt.Errorf("%w\nSome follow-ups that were lost may not be listed yet: run this again", err)
		}
		if lost != (backup.LostFollowUps{}) {
			fmt.Fprintf(out, "follow-ups: %v. See `waybill refused list`\n", lost)
		}
		return nil
	}
	return cmd
}

// checkGivenUp fails unless the operator has stated enough about the disks that the recovery gives up.
func checkGivenUp(losses []backup.Loss, keepers backup.LostKeepers, areOff, areWiped bool) error {
	if areWiped || len(losses) == 0 && !keepers.Lost {
		return nil
	}
	if err := keepers.Trusted.CheckOldDisks(); err != nil || areOff {
		return err
	}
	return cmp.Or(backup.CheckOldMachines(losses), keepers.CheckOldMachines())
}

// reconcileTheRest counts what the revived shards have lost, though others can't be revived.
func reconcileTheRest(cmd *cobra.Command, client *admin.Client, gone backup.Gone) error {
	lost, err := backup.Reconcile(cmd.Context(), client, gone, sayTo(cmd))
	if err != nil {
		return fmt.Errorf("the follow-ups that the other shards have lost are not counted: %w", err)
	}
	if lost != (backup.LostFollowUps{}) {
		fmt.Fprintf(cmd.OutOrStdout(), "follow-ups in the shards that serve: %v\n", lost)
	}
	return nil
}

// wasAheadFlag adds what a fence needs to know of clocks that were mended unseen: journal/bugs/recovery-on-mended-clocks.md.
func wasAheadFlag(cmd *cobra.Command, wasAhead **time.Duration) {
	cmd.Flags().Func("was-ahead", "if the nodes' clocks were fast, and have been mended, the `duration` that they were off by at most", func(text string) error {
		d, err := time.ParseDuration(text)
		if *wasAhead = &d; d < 0 {
			return errors.New("give 0s for clocks that were slow")
		}
		return err
	})
}

func printLoss(w io.Writer, loss backup.Loss) {
	switch {
	case loss.Survivor == "":
		fmt.Fprintf(w, "shard %d: no replica is left\n", loss.Shard)
	case loss.MissingFrom == 0:
		fmt.Fprintf(w, "shard %d: %s survives, and knows of no write that committed; any may be missing\n", loss.Shard, loss.Survivor)
	default:
		fmt.Fprintf(w, "shard %d: %s survives; writes from %s on may be missing\n", loss.Shard, loss.Survivor, archive.Describe(loss.MissingFrom))
	}
}

// printHoles returns the number of events in doubt.
func printHoles(cmd *cobra.Command, client *admin.Client, loss backup.Loss) (doubted uint64, _ error) {
	if !loss.HasHoles {
		return 0, nil
	}
	out, count := cmd.OutOrStdout(), uint64(0)
	err := backup.EachHole(cmd.Context(), client, loss, func(h feed.Hole) {
		if h.InDoubt {
			doubted += h.Last - h.First + 1
			fmt.Fprintf(out, "shard %d: in doubt: key %q, field %q, events %d to %d, the first from client %q, seq %d\n", loss.Shard, h.Key, h.Field, h.First, h.Last, h.Client, h.Seq)
			return
		}
		count += h.Last - h.First + 1
		fmt.Fprintf(out, "shard %d: lost: key %q, field %q, events %d to %d\n", loss.Shard, h.Key, h.Field, h.First, h.Last)
	})
	if err != nil {
		return 0, err
	}
	var more string
	if doubted > 0 {
		more = fmt.Sprintf(", %d more are in doubt", doubted)
	}
	fmt.Fprintf(out, "shard %d: the copy on %s is damaged. It lacks %d events that no other copy can give it%s, and the recovery keeps all the rest\n", loss.Shard, loss.Survivor, count, more)
	return doubted, nil
}

func printDoubts(w io.Writer, losses []backup.Loss, inDoubt backup.InDoubt) {
	count := 0
	for _, loss := range losses {
		if loss.Overwritten > 0 {
			fmt.Fprintf(w, "shard %d: %d writes in the survivor's log never committed, and are left out\n", loss.Shard, loss.Overwritten)
		}
		for _, d := range loss.Unsure {
			if d.Refused {
				fmt.Fprintf(w, "shard %d: a refusal in doubt is given up as lost: client %q, seq %d\n", loss.Shard, d.Client, d.Seq)
				continue
			}
			count++
			fmt.Fprintf(w, "shard %d: in doubt: client %q, seq %d, key %q\n", loss.Shard, d.Client, d.Seq, d.Key)
		}
	}
	switch {
	case count == 0:
	case inDoubt == backup.Drop:
		fmt.Fprintf(w, "%d writes are in doubt. They are given up as lost, though they may have been acknowledged\n", count)
	default:
		fmt.Fprintf(w, "%d writes are in doubt. They are kept, though one may since have been refused, and their ids get LOST; --drop-in-doubt gives their effects up too\n", count)
	}
}
