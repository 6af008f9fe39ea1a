package main

import (
	"fmt"
	"io"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/parcelwise/waybill/internal/auth/pki"
	"github.com/parcelwise/waybill/internal/control/admin"
)

func newCertsListCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "list", Short: "List the certificates that nodes have shown, and those that are revoked"}
	return showAs(cmd, (*admin.Client).Certificates, func(out io.Writer, list []admin.Certificate) {
		fmt.Fprintln(out, "NODE\tSERIAL\tEXPIRES\tSTATE")
		for _, c := range list {
			state := "not revoked"
			if c.Revoked {
				state = "revoked"
			} else if c.InUse {
				state = "in use"
			}
			fmt.Fprintf(out, "%s\t%s\t%s\t%s\n", c.Node, c.Serial, c.Expires.UTC().Format(time.RFC3339), state)
		}
	})
}

func newCertsRevokeCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "revoke SERIAL|FILE",
		Short: "Revoke one certificate of a node, on every node",
		Long: "Revoke shuts one certificate out of the nodes' ports for good, also on open connections. Name it by its serial\n" +
			"number from `waybill certs list`, or by its node.pem. Its node goes on with any other certificate.",
		Args: exactArgs(1),
	}
	client := adminClient(cmd)
	// It is off so that a slip cuts no sound node off: journal/access.md.
	inUse := cmd.Flags().Bool("in-use", false, "revoke it though its node is using it, which cuts that off until it has a new one")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		request := admin.RevokeCertificateRequest{Serial: strings.TrimLeft(strings.ToLower(args[0]), "0"), InUse: *inUse}
		if strings.Trim(request.Serial, "0123456789abcdef") != "" {
			found, err := pki.ReadCertificate(args[0])
			if err != nil {
				return err
			}
			for serial, c := range found {
				request.Serial, request.Node, request.Expires = serial, c.Node, c.Expires
			}
		}
		answer, err := client.RevokeCertificate(cmd.Context(), request)
		if err == nil {
			printRevoked(cmd.OutOrStdout(), answer)
		}
		return err
	}
	return cmd
}

func printRevoked(out io.Writer, answer admin.Revoked) {
	if len(answer.Missed) == 0 {
		fmt.Fprintln(out, "revoked on every node")
	} else {
		fmt.Fprintf(out, "revoked; not confirmed by %s, which will learn it from the others\n", strings.Join(answer.Missed, ", "))
	}
}
