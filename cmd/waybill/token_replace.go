package main

import (
	"context"
	"crypto/ed25519"
	"crypto/rand"
	"fmt"
	"net/http"
	"path/filepath"
	"strings"
	"time"

	"github.com/parcelwise/waybill/internal/auth/pki"
	"github.com/parcelwise/waybill/internal/auth/token"
	"github.com/parcelwise/waybill/internal/base/byname"
	"github.com/parcelwise/waybill/internal/control/admin"
)

// afterRevocations asks a node for the first second that no revocation of a name covers, or the zero time if it has none.
// A replacement follows that second. By this machine's clock, it could follow a revocation that is yet to be made.
func afterRevocations(ctx context.Context, addr, keys string, key ed25519.PrivateKey, name string) (time.Time, error) {
	if strings.Contains(addr, "http://") {
		return time.Time{}, errInTheClear
	}
	trust, err := pki.Trusting(filepath.Join(keys, "ca.pem"))
	if err != nil {
		return time.Time{}, err
	}
	// It asks under a name of its own, as the operator's may be the one that is revoked.
	now := time.Now()
	asking, err := token.Issue(key, token.Claims{Name: "issuer-" + rand.Text(), Role: token.Admin, Issued: now, Expires: now.Add(token.MaxAhead)})
	if err != nil {
		return time.Time{}, err
	}
	client := admin.Client{Addr: addr, Token: asking, HTTP: byname.Client(&http.Transport{TLSClientConfig: trust})}
	entries, err := client.Revocations(ctx)
	if err != nil {
		return time.Time{}, fmt.Errorf("--replace needs the date of the revocation from a node, which --addr names: %w", err)
	}
	return entries.After(name), nil
}
