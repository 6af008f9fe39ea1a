package main

import (
	"cmp"
	"errors"
	"fmt"
	"regexp"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"github.com/parcelwise/waybill/internal/control/backup"
	"github.com/parcelwise/waybill/internal/control/backup/archive"
	"github.com/parcelwise/waybill/internal/control/backup/bucket"
)

const s3Help = "For s3://, set AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY or use the machine's role. Another\n" +
	"server than Amazon's is named in AWS_ENDPOINT_URL."

var jobName = regexp.MustCompile(`^[\w.-]{1,64}$`)

func newBackupCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "backup --to DIR|s3://BUCKET/PREFIX [--follow] [--job NAME]",
		Short: "Save the cluster's data, once or continuously",
		Long: "Backup returns when it has saved a cut: the whole cluster as of one moment, with every write\n" +
			"that was acknowledged before it began. With --follow it goes on, and saves a cut every few seconds.\n" +
			"Run it with the same --job on several machines, and they share the shards.\n\n" + s3Help,
		Args: exactArgs(0),
	}
	config := backup.Config{Client: adminClient(cmd), Say: sayTo(cmd)}
	flags := cmd.Flags()
	to := flags.String("to", "", "a directory, or s3://BUCKET/PREFIX")
	// Workers that share a job copy as fast as all their links together. It needs a name, as a worker that starts
	// late could otherwise not tell its backup from the next. Give it when one machine is too slow: journal/backup-workers.md.
	flags.StringVar(&config.Job, "job", "", "a `name` under which any number of these commands share one backup, or go on with it")
	// This keeps the data from whoever can read the destination. It is off because a lost key is
	// a lost backup, so only the operator can choose where to keep one: journal/backup-workers.md.
	keyFlag(cmd, &config.Key)
	// This lets a plain backup go beside earlier ones that it can't read. It is off because a forgotten key would then
	// go unnoticed. Give it if they are archived or the worker may only write: journal/bugs/plain-backup-passes-the-key-check.md.
	flags.BoolVar(&config.Unencrypted, "unencrypted", false, "go on without --key-file although no earlier backup can be read")
	// A limit keeps a copy out of the clients' way: p99 was 27 to 35 ms with one, and 98 to 167 ms without. A
	// single backup has none, so that it ends soon. Set it if clients are busy meanwhile: journal/backup.md.
	nodeRate := flags.String("node-rate", "", "the most `bytes` a second that a full copy takes from each node, or 0 for no limit (default 20MB with --follow, else 0)")
	// Following leaves only the last --interval unsaved. It is off because it never ends, and so needs a service
	// of its own. Turn it on for any cluster in use: journal/backup.md.
	flags.BoolVar(&config.Follow, "follow", false, "go on until stopped")
	flags.DurationVar(&config.Interval, "interval", 2*time.Second, "the time between cuts")
	flags.DurationVar(&config.Keep, "keep", 7*24*time.Hour, "how far back --follow keeps the cluster restorable")
	flags.DurationVar(&config.ImagesEvery, "images-every", 7*24*time.Hour, "the longest that --follow goes without a new image of a shard")
	cmd.RunE = func(cmd *cobra.Command, _ []string) (err error) {
		if config.To, err = bucket.Open(*to); err != nil {
			return usageError(cmd, fmt.Errorf("--to: %w", err))
		}
		if config.Interval <= 0 || config.Keep <= 0 || config.ImagesEvery <= 0 {
			return usageError(cmd, errors.New("--interval, --keep and --images-every must be more than 0"))
		}
		if flags.Changed("job") && !jobName.MatchString(config.Job) {
			return usageError(cmd, errors.New("--job must be up to 64 letters, digits, dots, dashes and underscores"))
		}
		if *nodeRate == "" && config.Follow {
			*nodeRate = "20MB"
		}
		bytes, err := humanize.ParseBytes(cmp.Or(*nodeRate, "0"))
		if config.NodeRate = int(bytes); err != nil || bytes != 0 && config.NodeRate < 1e6 {
			return usageError(cmd, errors.New("--node-rate must be 0, or a size of at least 1MB"))
		}
		var shownAt time.Time
		config.Saved = func(s backup.Summary) {
			if time.Since(shownAt) >= time.Minute {
				shownAt = time.Now()
				fmt.Fprintf(cmd.OutOrStdout(), "saved %v as of %s (%s)\n", s.Series, archive.Describe(s.Cut), s.Volume)
			}
		}
		return backup.Take(cmd.Context(), config)
	}
	cmd.AddCommand(newVerifyCommand(), newKeyCommand())
	return cmd
}

func newVerifyCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "verify --from DIR|s3://BUCKET/PREFIX",
		Short: "Read every backup in a place, and say what can be restored",
		Long:  "Verify reads every object of every backup, and fails if one is missing or damaged. It needs no cluster.\n\n" + s3Help,
		Args:  exactArgs(0),
	}
	from := cmd.Flags().String("from", "", "a directory, or s3://BUCKET/PREFIX")
	var key *archive.Key
	keyFlag(cmd, &key)
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		source, err := bucket.Open(*from)
		if err != nil {
			return usageError(cmd, fmt.Errorf("--from: %w", err))
		}
		return backup.Verify(cmd.Context(), source, key, cmd.OutOrStdout(), sayTo(cmd))
	}
	return cmd
}

func newKeyCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "key FILE",
		Short: "Make a key to encrypt backups with",
		Long:  "Key writes a new key to a new file, for --key-file. Keep a copy away from the backups: nothing reads them without it.",
		Args:  exactArgs(1),
		RunE:  func(_ *cobra.Command, args []string) error { return archive.CreateKeyFile(args[0]) },
	}
}

// sayTo returns what prints a verb's progress.
func sayTo(cmd *cobra.Command) func(string) {
	return func(text string) { fmt.Fprintln(cmd.ErrOrStderr(), text) }
}
