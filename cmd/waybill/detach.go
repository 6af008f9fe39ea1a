package main

import (
	"cmp"
	"crypto/rand"
	"errors"
	"fmt"
	"log/slog"

	"github.com/spf13/cobra"

	"github.com/parcelwise/waybill/internal/node"
)

func newDetachCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "detach DIR...",
		Short: "Give copies of nodes' directories a cluster id of their own, before a rehearsal",
		Long: "Detach makes a separate cluster of the copies, so that the original never takes their map or their data.\n" +
			"Run it before the copies first start. For copies on other machines, give --id with the id that the first run prints.\n" +
			"If the copy's catalog then stays down, run `waybill catalog rebuild` on it. A detached directory can't rejoin the original.",
	}
	id := cmd.Flags().String("id", "", "the new cluster `id` (default: a random one)")
	// This takes a snapshot of a volume, whose files look like the original's. It is off because a real node's directory would be
	// lost to its cluster. Give it when you know that the directory is a copy: journal/operator-moves-catalogs.md.
	anyway := cmd.Flags().Bool("anyway", false, "go on if nothing shows that a directory is a copy, as with a snapshot of a volume")
	_ = cmd.Flags().SetAnnotation("anyway", onlyTyped, nil) // It fails only for an unknown flag.
	cmd.RunE = func(cmd *cobra.Command, dirs []string) error {
		if len(dirs) == 0 {
			return usageError(cmd, errors.New("name the copied directories"))
		}
		clusterID := cmp.Or(*id, rand.Text())
		err := node.Detach(dirs, clusterID, *anyway, slog.New(slog.NewTextHandler(cmd.ErrOrStderr(), nil)))
		if errors.Is(err, node.ErrMayBeOriginal) {
			return fmt.Errorf("%w. Nothing was changed: give --anyway if it is a snapshot of a volume", err)
		} else if err != nil {
			return err
		}
		fmt.Fprintf(cmd.OutOrStdout(), "the copies are now cluster %s\n", clusterID)
		return nil
	}
	return cmd
}
