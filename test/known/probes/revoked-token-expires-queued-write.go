//go:build ignore

// The token is revoked as a queued write first leaves.
package main

import (
	"os"
	"os/exec"
	"strings"
	"sync"
	"time"

	"github.com/parcelwise/waybill/api"
	"github.com/parcelwise/waybill/client"
	"github.com/parcelwise/waybill/client/outbox"
)

func token(args ...string) string {
	return strings.TrimSpace(string(must(exec.Command(os.Getenv("WAYBILL"), append([]string{"token"}, args...)...).Output())))
}

func main() {
	keys := os.Getenv("KEYS")
	check(os.Setenv("WAYBILL_TOKEN", token("issue", "--keys", keys, "depot", "--role", "admin")))
	config := outbox.Config{Path: os.Getenv("T") + "/outbox.db", Client: client.Config{
		Name: "scanner-17", Addrs: addrs, TLS: trusting(), Token: token("issue", "--keys", keys, "scanner-17", "--role", "write"),
	}}
	until := time.Now().Add(time.Second).Format(time.RFC3339)
	time.Sleep(8 * time.Second)
	revoked := make(chan struct{})
	revoke := sync.OnceFunc(func() {
		token("revoke", "scanner-17", "--issued-until", until, "--addr", "https://"+addrs[0], "--ca", keys+"/ca.pem")
		time.Sleep(2 * time.Second) // Each node hears of it.
		close(revoked)
	})
	if control {
		revoke()
	}
	config.Client.Tap = lossy{request: func(r *api.Request) bool {
		if r.GetWrite() != nil {
			revoke()
		}
		return false
	}}
	box := must(outbox.Open(config))
	must(box.Put(outbox.Write{Key: "parcel", Ops: []client.Op{client.Add("cod", 4000)}}))
	select {
	case <-revoked:
	case <-patient().Done():
		panic("the write never left")
	}
	time.Sleep(10 * time.Second)
	check(box.Close())

	config.Client.Token = token("issue", "--keys", keys, "scanner-17", "--role", "write", "--replace", "--addr", addrs[0])
	if result := must(must(outbox.Open(config)).Wait(patient(), 1)); result.Err != nil {
		bug("the write ended with: %v", result.Err)
	}
	mended("the write applied")
}
