package main

import (
	"context"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/parcelwise/waybill/internal/base/cluster"
	"github.com/parcelwise/waybill/internal/control/admin"
)

func newConfigCommand() *cobra.Command {
	return noun("config", "Show or change the settings of a running cluster", newConfigGetCommand(), newConfigSetCommand())
}

func newConfigGetCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "get [NAME]", Short: "Show all settings, or the value of one"}
	showAs(cmd, func(client *admin.Client, ctx context.Context) (admin.Settings, error) {
		settings, err := client.Settings(ctx)
		if err != nil || cmd.Flags().NArg() == 0 {
			return settings, err
		}
		name := cmd.Flags().Arg(0)
		if _, known := settings[name]; !known {
			_, err = cluster.OptionNamed(name)
		}
		return admin.Settings{name: settings[name]}, err
	}, func(w io.Writer, settings admin.Settings) {
		for _, name := range slices.Sorted(maps.Keys(settings)) {
			if len(settings) > 1 {
				fmt.Fprint(w, name, "\t")
			}
			fmt.Fprintln(w, settings[name])
		}
	})
	cmd.Args = cobra.MaximumNArgs(1)
	return cmd
}

func newConfigSetCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "set NAME VALUE",
		Short: "Change a setting",
		Long: "Set returns once every node that answers has the new value. Any shards that have to move do so after that,\n" +
			"as `waybill status` shows. Nodes restart with their old command lines.\n\nSettings:",
		Args: exactArgs(2),
	}
	for _, o := range cluster.Options {
		cmd.Long += fmt.Sprintf("\n  %-14s %s", o.Name, strings.ReplaceAll(o.Usage, "`", ""))
	}
	cmd.Long += fmt.Sprintf("\n  %-14s %s", cluster.TrustDisks,
		"on or off. On states that no disk is ever put back, and that none which a recovery gave up ever boots. If that is false, writes can be lost")
	client := adminClient(cmd)
	keepLess := cmd.Flags().Bool("keep-less", false, "accept a shorter keep-outcomes or keep-log, or replicas that outlive no loss of a node or a zone")
	_ = cmd.Flags().SetAnnotation("keep-less", onlyTyped, nil) // The flag exists.
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		if err := client.Set(cmd.Context(), admin.SetRequest{Name: args[0], Value: args[1], KeepLess: *keepLess}); err != nil {
			return err
		}
		fmt.Fprintf(cmd.OutOrStdout(), "%s is now %s\n", args[0], args[1])
		return nil
	}
	return cmd
}
