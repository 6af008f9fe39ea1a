package main

import (
	"context"
	"fmt"
	"io"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/parcelwise/waybill/internal/auth/pki"
	"github.com/parcelwise/waybill/internal/control/admin"
)

func newCertsListCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "list", Short: "List the certificates that nodes have shown, and those that are revoked"}
	var silent []string
	show := showAs(cmd, func(client *admin.Client, ctx context.Context) ([]admin.Certificate, error) {
		list, err := client.Certificates(ctx)
		for _, c := range list {
			if c.Silent {
				silent = append(silent, c.Node)
			}
		}
		return slices.DeleteFunc(list, func(c admin.Certificate) bool { return c.Serial == "" }), err
	}, printCertificates).RunE
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		if err := show(cmd, args); err != nil || len(silent) == 0 {
			return err
		}
		return fmt.Errorf("no answer from %s, so the list may lack certificates, and can't say which are in use there", strings.Join(slices.Compact(silent), ", "))
	}
	return cmd
}

func printCertificates(out io.Writer, list []admin.Certificate) {
	fmt.Fprintln(out, "NODE\tSERIAL\tEXPIRES\tSTATE")
	for _, c := range list {
		state := "not revoked"
		switch {
		case c.Revoked:
			state = "revoked"
		case c.InUse:
			state = "in use"
		case c.Silent:
			state = "may be in use"
		}
		fmt.Fprintf(out, "%s\t%s\t%s\t%s\n", c.Node, c.Serial, c.Expires.UTC().Format(time.RFC3339), state)
	}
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
