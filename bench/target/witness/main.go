// Command witness checks what the audit of a load can't see: its changes, and its records after a restore.
//
//	witness changes NAME   follows all changes from now until SIGTERM, and then up to the present
//	witness digest NAME    sums up the records that `waybill export` prints to it
//
// NAME is the token's. It takes WAYBILL_ADDR, WAYBILL_CA and WAYBILL_TOKEN_FILE.
package main

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"log"
	"os"
	"strings"

	"github.com/parcelwise/waybill/client"
)

func main() {
	verbs := map[string]func(*client.Client) error{"changes": followChanges, "digest": printDigest}
	if len(os.Args) != 3 || verbs[os.Args[1]] == nil {
		log.Fatal("usage: witness changes|digest NAME")
	}
	c, err := dial(os.Args[2])
	if err == nil {
		err = verbs[os.Args[1]](c)
	}
	if err != nil {
		log.Fatal(err)
	}
}

func dial(name string) (*client.Client, error) {
	ca, caErr := os.ReadFile(os.Getenv("WAYBILL_CA"))
	token, err := os.ReadFile(os.Getenv("WAYBILL_TOKEN_FILE"))
	if err := errors.Join(caErr, err); err != nil {
		return nil, err
	}
	roots := x509.NewCertPool()
	roots.AppendCertsFromPEM(ca)
	return client.Dial(context.Background(), client.Config{
		Name: name, Addrs: strings.Split(os.Getenv("WAYBILL_ADDR"), ","), MaxInFlight: sampleBatch,
		TLS: &tls.Config{RootCAs: roots}, Token: strings.TrimSpace(string(token)),
	})
}
