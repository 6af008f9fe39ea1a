package main

import (
	"fmt"

	"github.com/spf13/cobra"

	"github.com/parcelwise/waybill/internal/control/backup"
	"github.com/parcelwise/waybill/internal/control/backup/archive"
	"github.com/parcelwise/waybill/internal/control/backup/bucket"
)

func newRestoreCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "restore --from DIR|s3://BUCKET/PREFIX [--at TIME]",
		Short: "Fill an empty cluster from a backup",
		Long: "Restore fills an empty cluster with as many shards as the backup, and returns when it serves.\n" +
			"The old cluster must be stopped or retired, and stay so. If it is interrupted, run it again.\n" +
			"Run it on several machines at once, and they share the shards.\n\n" + s3Help,
		Args: exactArgs(0),
	}
	config := backup.RestoreConfig{Client: adminClient(cmd), Say: sayTo(cmd)}
	flags := cmd.Flags()
	from := flags.String("from", "", "a directory, or s3://BUCKET/PREFIX")
	atFlag(cmd, &config.At)
	keyFlag(cmd, &config.Key)
	flags.StringVar(&config.Cluster, "cluster", "", "the `id` of the cluster to restore, if there are backups of several")
	flags.StringVar(&config.Scratch, "scratch", "", "a `directory` with room for the log since the oldest image (default the system's)")
	// This lets a look at an earlier time run beside the live cluster. It is off because an id that goes to both
	// clusters can apply in both. Give it if no client will write to the restored one: journal/switches.md.
	beside := flags.Bool("beside-old", false, "go on although the old cluster may run; safe if it does not, or if no client will write to the restored one")
	// This keeps a trial's revocations from later restores. It is off because a real cluster's revoked tokens would then work again.
	// Give it if the restored cluster will be thrown away: journal/bugs/restore-takes-a-rehearsals-revocations.md.
	flags.BoolVar(&config.Rehearsal, "rehearsal", false, "as --beside-old, and state that the restored cluster will never take the old one's place")
	_ = flags.SetAnnotation("rehearsal", onlyTyped, nil) // It fails only for an unknown flag.
	// This is the one way to a shorter window or --keep-outcomes. It is off because writes that are in doubt
	// may then stay so for good. Give it if every client has settled its writes: journal/switches.md.
	flags.BoolVar(&config.ForgetOutcomes, "forget-outcomes", false, "go on although this cluster has a shorter --window or --keep-outcomes than the old one")
	wasAheadFlag(cmd, &config.WasAhead)
	cmd.RunE = func(cmd *cobra.Command, _ []string) (err error) {
		config.Replaces = !*beside && !config.Rehearsal
		if config.From, err = bucket.Open(*from); err != nil {
			return usageError(cmd, fmt.Errorf("--from: %w", err))
		}
		s, err := backup.Restore(cmd.Context(), config)
		if err == nil {
			fmt.Fprintf(cmd.OutOrStdout(), "restored %v as of %s (%s); the cluster serves\n", s.Series, archive.Describe(s.Cut), s.Volume)
		}
		return err
	}
	return cmd
}
