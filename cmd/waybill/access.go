package main

import (
	"cmp"
	"crypto/tls"
	"errors"
	"fmt"
	"os"
	"strings"

	"github.com/spf13/pflag"

	"github.com/parcelwise/waybill/internal/auth/pki"
	"github.com/parcelwise/waybill/internal/auth/token"
)

var errInTheClear = errors.New("the token would travel in the clear: give --addr with https://")

// access is how a verb gets into a secured cluster. No flag takes the token
// itself, because every user of a machine can read a command line.
type access struct {
	caFile, tokenFile string

	// These are set by load, and stay empty for a cluster without TLS.
	tls         *tls.Config
	token, name string
	narrow      bool
}

func (a *access) register(flags *pflag.FlagSet) {
	flags.StringVar(&a.caFile, "ca", "", "the cluster's ca.pem, as a `file`")
	flags.StringVar(&a.tokenFile, "token-file", "", "a `file` with a token (or put the token itself in WAYBILL_TOKEN)")
}

// load reads the files, for use on addrs. A token turns TLS on, with the system's authorities if there is no --ca.
func (a *access) load(addrs string) (err error) {
	a.token = os.Getenv("WAYBILL_TOKEN")
	if a.tokenFile != "" {
		if a.token, err = a.readToken(); err != nil {
			return err
		}
	}
	if a.caFile != "" {
		if a.tls, err = pki.Trusting(a.caFile); err != nil {
			return fmt.Errorf("--ca: %w", err)
		}
	}
	a.token = strings.TrimSpace(a.token)
	if a.token == "" {
		return nil
	}
	if strings.Contains(addrs, "http://") {
		return errInTheClear
	}
	claims, err := token.Peek(a.token)
	if err != nil {
		return fmt.Errorf("the token is not one from `waybill token issue`: %w", err)
	}
	a.tls, a.name, a.narrow = cmp.Or(a.tls, &tls.Config{}), claims.Name, claims.IsNarrow()
	return nil
}

func (a *access) readToken() (string, error) {
	text, err := os.ReadFile(a.tokenFile)
	if err != nil {
		return "", fmt.Errorf("--token-file: %w", err)
	}
	return strings.TrimSpace(string(text)), nil
}
