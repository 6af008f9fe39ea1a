package main

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/spf13/cobra"

	"github.com/parcelwise/waybill/internal/base/byname"
	"github.com/parcelwise/waybill/internal/base/escape"
	"github.com/parcelwise/waybill/internal/control/admin"
)

// adminClient adds --addr and the flags of access to an operator's verb, and returns the client that it sets.
func adminClient(cmd *cobra.Command) *admin.Client {
	var last time.Time
	client := &admin.Client{Progress: func(text string) {
		if time.Since(last) >= 500*time.Millisecond {
			last = time.Now()
			fmt.Fprintln(cmd.ErrOrStderr(), text)
		}
	}}
	client.Warn = func(text string) { fmt.Fprintln(cmd.ErrOrStderr(), text) }
	cmd.Flags().StringVar(&client.Addr, "addr", defaultAddr, "any node, or several with commas between")
	var access access
	access.register(cmd.Flags())
	cmd.PreRunE = func(*cobra.Command, []string) error {
		err := access.load(client.Addr)
		if access.tls != nil {
			client.HTTP, client.Token = byname.Client(&http.Transport{TLSClientConfig: access.tls}), access.token
		}
		if access.tokenFile != "" && access.token != "" {
			client.Renewal = &admin.Renewal{Read: access.readToken}
		}
		return err
	}
	return client
}

// showAs makes cmd print what get returns: through table, or with --json as it is.
func showAs[T any](cmd *cobra.Command, get func(*admin.Client, context.Context) (T, error), table func(io.Writer, T)) *cobra.Command {
	client := adminClient(cmd)
	asJSON := cmd.Flags().Bool("json", false, "print JSON")
	cmd.Args = exactArgs(0)
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		value, err := get(client, cmd.Context())
		if err != nil {
			return err
		}
		if *asJSON {
			return printHarmlessJSON(cmd.OutOrStdout(), value)
		}
		columns := tabwriter.NewWriter(cmd.OutOrStdout(), 0, 0, 2, ' ', 0)
		table(columns, value)
		return columns.Flush()
	}
	return cmd
}

func printHarmlessJSON(w io.Writer, value any) error {
	encoded, err := json.MarshalIndent(value, "", "  ")
	if err != nil {
		return err
	}
	_, err = fmt.Fprintf(w, "%s\n", escape.JSON(encoded))
	return err
}

// noun groups verbs under one word, and refuses a verb that it doesn't have.
func noun(name, short string, verbs ...*cobra.Command) *cobra.Command {
	cmd := &cobra.Command{
		Use:   name,
		Short: short,
		RunE: func(cmd *cobra.Command, args []string) error {
			if len(args) == 0 {
				return cmd.Help()
			}
			var names []string
			for _, verb := range verbs {
				names = append(names, verb.Name())
			}
			return fmt.Errorf("%s has no verb %q. It has %s", name, args[0], strings.Join(names, ", "))
		},
	}
	cmd.AddCommand(verbs...)
	return cmd
}
