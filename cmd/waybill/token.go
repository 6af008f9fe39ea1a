package main

import (
	"fmt"
	"io"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/parcelwise/waybill/internal/auth/pki"
	"github.com/parcelwise/waybill/internal/auth/token"
	"github.com/parcelwise/waybill/internal/control/admin"
	"github.com/parcelwise/waybill/internal/control/revocation"
)

func newTokenCommand() *cobra.Command {
	revoked := &cobra.Command{Use: "revoked", Short: "List the names whose tokens are revoked"}
	return noun("token", "Issue and revoke clients' tokens",
		newTokenIssueCommand(), newTokenRevokeCommand(), showAs(revoked, (*admin.Client).Revocations, printRevocations))
}

func newTokenIssueCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "issue NAME --role read|write|admin",
		Short: "Print a new token. This needs the keys, and a node only with --replace",
		Long: "Issue prints a token. With the role write or admin, it may write, cancel and look up as the\n" +
			"client NAME and as any client that begins with NAME and a slash, and as no other but its former names.\n" +
			"An admin may also look up the writes of any client. Give devices --prefix and --ops.",
		Example: "  waybill token issue scanner-17 --role write --prefix parcel/ --prefix van/17/ --ops add,append,move",
		Args:    exactArgs(1),
	}
	flags := cmd.Flags()
	roleName := flags.String("role", "", "read, write or admin; each allows what the one before does")
	prefixes := flags.StringArray("prefix", nil, "limit the token to the keys that begin with this `text`; may be repeated")
	opNames := flags.StringSlice("ops", nil, "limit its writes and follow-ups to these `operations`, such as add,append,move")
	lifetime := flags.Duration("for", 30*24*time.Hour, "how long the token lasts")
	clients := flags.Int("clients", 1, "how many clients share the token, as behind a gateway; it multiplies a client's limits")
	formerly := flags.StringArray("formerly", nil, "a `name` that the holder once had, and may still write as, so that its outbox can send what it queued then; may be repeated")
	// It is off so that no token escapes a revocation by accident: journal/bugs/token-dated-ahead.md.
	replace := flags.Bool("replace", false, "let the name have tokens again after a revocation, whose date it asks a node for; the keys' directory remembers it for renewals")
	addr := flags.String("addr", strings.TrimPrefix(defaultAddr, "http://"), "for --replace: any node, or several with commas between")
	dir := flags.String("keys", defaultKeysDir, "the `directory` with the cluster's secret keys")
	completeWords(cmd, "role", "read", "write", "admin")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		role, err := token.ParseRole(*roleName)
		if err != nil {
			return usageError(cmd, err)
		}
		ops, err := token.ParseOps(*opNames)
		if err != nil {
			return usageError(cmd, err)
		}
		key, err := pki.ReadTokenKey(*dir)
		if err != nil {
			return fmt.Errorf("%w\n`waybill certs` makes the keys, and --keys says where they are", err)
		}
		now := time.Now()
		claims := token.Claims{Name: args[0], Role: role, Scope: token.Scope{Prefixes: *prefixes, Ops: ops}, Issued: now, Clients: *clients, Formerly: *formerly}
		if *replace {
			claims.Follows, err = afterRevocations(cmd.Context(), *addr, *dir, key, claims.Name)
		} else {
			claims.Follows, err = pki.LastReplaced(*dir, claims.Name)
		}
		if err != nil {
			return err
		}
		if claims.Follows.After(now) {
			// The revocation still covers today's date.
			claims.Issued, claims.Made = claims.Follows, now
		}
		claims.Expires = now.Add(*lifetime)
		text, err := token.Issue(key, claims)
		if err != nil {
			return usageError(cmd, err)
		}
		if *replace && !claims.Follows.IsZero() {
			if err := pki.NoteReplaced(*dir, claims.Name, claims.Follows); err != nil {
				fmt.Fprintf(cmd.ErrOrStderr(), "later tokens for this name need --replace too, as this one could not be noted: %v\n", err)
			}
		}
		_, err = fmt.Fprintln(cmd.OutOrStdout(), text)
		return err
	}
	return cmd
}

func newTokenRevokeCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "revoke NAME",
		Short: "Revoke the tokens that a name has now, on every node",
		Long: "Revoke ends every token that NAME has been issued so far, also on open connections.\n" +
			"An issuer's clock may be wrong, so that holds whatever their dates, and the name's next token\n" +
			"needs `token issue --replace`. It does not need the catalog.",
		Args: exactArgs(1),
	}
	client := adminClient(cmd)
	tokensOnly := cmd.Flags().Bool("tokens-only", false, "NAME is a client's, though a node has it too; that node goes on working")
	until := cmd.Flags().Time("issued-until", time.Time{}, []string{time.RFC3339}, "spare the tokens issued after this time, in RFC 3339")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		// Tokens are dated to the second, and a replacement must fall in a later one.
		defer time.Sleep(time.Second)
		answer, err := client.Revoke(cmd.Context(), admin.RevokeRequest{Name: args[0], Until: *until, Made: *until, AnyDate: until.IsZero(), TokensOnly: *tokensOnly})
		if err != nil {
			return err
		}
		printRevoked(cmd.OutOrStdout(), answer)
		if until.IsZero() {
			fmt.Fprintln(cmd.OutOrStdout(), "the next token for this name needs `token issue --replace`")
		}
		return nil
	}
	return cmd
}

func printRevocations(out io.Writer, entries revocation.Entries) {
	fmt.Fprintln(out, "NAME\tISSUED UNTIL\tLATER ONES")
	for _, r := range entries.Revocations() {
		later := "work"
		if r.AnyDate {
			later = "work after a --replace"
		}
		fmt.Fprintf(out, "%s\t%s\t%s\n", r.Name, r.Until.UTC().Format(time.RFC3339), later)
	}
}
