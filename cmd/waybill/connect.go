package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/spf13/cobra"

	"github.com/parcelwise/waybill/client"
	"github.com/parcelwise/waybill/internal/control/admin"
)

// dialTimeout is short because the library keeps trying, and the usual cause is a wrong address.
const dialTimeout = 3 * time.Second

const defaultAddr = "http://127.0.0.1:7400"

// clientFlags are common to the verbs that read and write records.
type clientFlags struct {
	access  access
	addr    string
	json    bool
	timeout time.Duration
	// patient is for a request about a write that was sent. Its address has worked, so a node is given the whole timeout.
	patient bool
	// awaitsToken is for a verb that runs for good. Once its token is refused, it waits for another in the file.
	awaitsToken atomic.Bool
	inflow      inflow
}

func (f *clientFlags) register(cmd *cobra.Command) {
	flags := cmd.Flags()
	flags.StringVar(&f.addr, "addr", defaultAddr, "any node, or several with commas between")
	f.access.register(flags)
	cmd.ValidArgsFunction = cobra.NoFileCompletions
	flags.BoolVar(&f.json, "json", false, "print JSON")
	flags.DurationVar(&f.timeout, "timeout", 15*time.Second, "how long to keep retrying a request")
}

func (f *clientFlags) dial(ctx context.Context) (*client.Client, error) {
	if err := f.access.load(f.addr); err != nil {
		return nil, err
	}
	wait := f.timeout
	if !f.patient {
		wait = min(wait, dialTimeout)
	}
	dialling, cancel := context.WithTimeout(ctx, wait)
	defer cancel()
	c, err := client.Dial(dialling, client.Config{
		ReportExpired: true, RenewToken: f.tokenRenewal(), Dialer: f.inflow.dial,
		Name: cmp.Or(f.access.name, "cli"), Addrs: strings.Split(f.addr, ","), TLS: f.access.tls, Token: f.access.token,
	})
	if refusal, ok := errors.AsType[*client.RefusedError](err); ok && errors.Is(err, client.ErrInvalid) {
		return nil, fmt.Errorf("%s\nGive a token with --token-file, from `waybill token issue`", refusal.Reason)
	}
	if err != nil && f.isRetired(ctx) {
		return nil, fmt.Errorf("no node serves at %s: %s\nName a node of the cluster that took its place with --addr or WAYBILL_ADDR", f.addr, plain(err))
	}
	if err != nil {
		return nil, fmt.Errorf("no node answers at %s: %s\n%s", f.addr, plain(err), cmp.Or(adviceOn(err), noNodeAdvice))
	}
	return c, nil
}

// tokenRenewal returns a client.Config.RenewToken that reads the token's file again, if there is one.
func (f *clientFlags) tokenRenewal() func(context.Context) (string, error) {
	if f.access.tokenFile == "" {
		return nil
	}
	var refused atomic.Value
	refused.Store(f.access.token)
	return func(context.Context) (string, error) {
		token, err := f.access.readToken()
		if err == nil && refused.Swap(token) == token && f.awaitsToken.Load() {
			err = fmt.Errorf("the nodes refuse the token, so it waits for a new one in %s", f.access.tokenFile)
		}
		return token, err
	}
}

// isRetired only improves a message, and so waits little.
func (f *clientFlags) isRetired(ctx context.Context) bool {
	ctx, cancel := context.WithTimeout(ctx, time.Second)
	defer cancel()
	return slices.ContainsFunc(strings.Split(f.addr, ","), func(addr string) bool {
		return admin.SaysRetired(ctx, strings.TrimSuffix(strings.TrimPrefix(strings.TrimPrefix(addr, "http://"), "https://"), "/"))
	})
}

// once connects, and runs one request within the timeout.
func (f *clientFlags) once(ctx context.Context, request func(context.Context, *client.Client) error) error {
	c, err := f.dial(ctx)
	if err != nil {
		return err
	}
	defer c.Close()
	ctx, cancel := f.inflow.withTimeout(ctx, f.timeout)
	defer cancel()
	return request(ctx, c)
}

// plain drops the library's prefix from an error, since main adds the same.
func plain(err error) string { return strings.ReplaceAll(err.Error(), "waybill: ", "") }
