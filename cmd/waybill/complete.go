package main

import (
	"context"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/parcelwise/waybill/internal/control/admin"
)

// completionTime is how long a shell may hang on a tab. A survey waits a second for a dead node.
const completionTime = 2 * time.Second

// completeNodes offers the names of the nodes, also after a comma.
func completeNodes(client *admin.Client) cobra.CompletionFunc {
	return func(cmd *cobra.Command, args []string, word string) (names []string, _ cobra.ShellCompDirective) {
		// Cobra runs no hooks for a completion.
		if readEnvironment(cmd, args) != nil || cmd.PreRunE(cmd, args) != nil {
			return nil, cobra.ShellCompDirectiveNoFileComp
		}
		ctx, cancel := context.WithTimeout(context.Background(), completionTime)
		defer cancel()
		nodes, _ := client.Nodes(ctx) // A shell has nowhere to show an error.

		before := word[:strings.LastIndex(word, ",")+1]
		named := slices.Concat(args, strings.Split(before, ","))
		for _, n := range nodes {
			if !slices.Contains(named, n.Name) && strings.HasPrefix(before+n.Name, word) {
				names = append(names, cobra.CompletionWithDesc(before+n.Name, n.Zone+" "+nodeState(n)))
			}
		}
		return names, cobra.ShellCompDirectiveNoFileComp
	}
}

func completeWords(cmd *cobra.Command, flag string, words ...string) {
	cobra.CheckErr(cmd.RegisterFlagCompletionFunc(flag, cobra.FixedCompletions(words, cobra.ShellCompDirectiveNoFileComp)))
}
