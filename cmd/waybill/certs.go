package main

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/parcelwise/waybill/internal/auth/pki"
)

const defaultKeysDir = "waybill-keys"

func newCertsCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "certs NAME=HOST[,HOST...] ...",
		Short: "Make certificates for nodes, and the cluster's keys if it has none",
		Long: "Certs writes a directory for each node, to copy to its machine and give to `serve --certs`.\n" +
			"The hosts are the names and addresses that clients dial. Run it again to add a node, or to\n" +
			"renew one: a running node takes up new files by itself. docs/operators/secure-cluster.md has the whole way.",
		Example: "  waybill certs n1=10.0.0.1 n2=10.0.0.2 n3=10.0.0.3,n3.example.com",
	}
	cmd.AddCommand(newCertsListCommand(), newCertsRevokeCommand())
	dir := cmd.Flags().String("keys", defaultKeysDir, "the `directory` with the cluster's secret keys")
	lifetime := cmd.Flags().Duration("for", pki.NodeLifetime, "how long the certificates last")
	cmd.PreRunE = func(cmd *cobra.Command, args []string) error {
		if len(args) == 0 || *lifetime <= 0 {
			return usageError(cmd, errors.New("name at least one node, and keep --for above 0"))
		}
		for _, arg := range args {
			if name, hosts := splitNodeHosts(arg); name == "" || slices.ContainsFunc(hosts, pki.IsNoHost) {
				return usageError(cmd, fmt.Errorf("%q is not like n1=10.0.0.1, with no port", arg))
			}
		}
		return nil
	}
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		authority, err := pki.OpenAuthority(*dir)
		if err != nil {
			return err
		}
		for _, arg := range args {
			name, hosts := splitNodeHosts(arg)
			written, err := authority.IssueNode(name, hosts, *lifetime)
			if err != nil {
				return err
			}
			fmt.Fprintf(cmd.OutOrStdout(), "%s: copy %s to its machine\n", name, written)
		}
		return nil
	}
	return cmd
}

func splitNodeHosts(arg string) (name string, hosts []string) {
	name, list, _ := strings.Cut(arg, "=")
	return name, strings.Split(list, ",")
}
