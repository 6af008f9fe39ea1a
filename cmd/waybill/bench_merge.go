package main

import (
	"encoding/json"
	"fmt"
	"os"

	"github.com/spf13/cobra"

	"github.com/parcelwise/waybill/internal/verify/load"
)

func newBenchMergeCommand() *cobra.Command {
	var asJSON bool
	cmd := &cobra.Command{
		Use:   "merge FILE...",
		Short: "Join the results of `bench --part i/n --json`, and check the shared counters",
		Args:  cobra.MinimumNArgs(1),
		RunE: func(cmd *cobra.Command, paths []string) error {
			parts := make([]*load.Result, len(paths))
			for i, path := range paths {
				text, err := os.ReadFile(path)
				if err != nil {
					return err
				}
				parts[i] = new(load.Result)
				if err := json.Unmarshal(text, parts[i]); err != nil {
					return fmt.Errorf("%s: %w", path, err)
				}
			}
			whole, err := load.Merge(parts)
			if err != nil {
				return err
			}
			return printBench(cmd, whole, asJSON)
		},
	}
	cmd.Flags().BoolVar(&asJSON, "json", false, "print the result as JSON")
	return cmd
}
