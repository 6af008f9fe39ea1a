//go:build ignore

// The outbox's files are saved with one write queued. The write is sent, the files are restored, and the total must stay $40.
package main

import (
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"time"

	"github.com/parcelwise/waybill/client"
	"github.com/parcelwise/waybill/client/outbox"
)

func main() {
	live, backup := os.Getenv("T")+"/live", os.Getenv("T")+"/backup"
	config := outbox.Config{Path: live + "/outbox.db", Client: client.Config{Name: os.Args[2], Addrs: addrs}}
	switch os.Args[1] {
	case "queue":
		check(os.Mkdir(live, 0o700))
		config.Client.Dialer = func(context.Context, string) (net.Conn, error) { return nil, errors.New("offline") }
		box := must(outbox.Open(config))
		must(box.Put(outbox.Write{Key: "parcel", Ops: []client.Op{client.Add("cod", 4000)}}))
		check(box.Close())
		check(os.CopyFS(backup, os.DirFS(live)))
		return
	case "restore":
		check(os.RemoveAll(live))
		check(os.CopyFS(live, os.DirFS(backup)))
	}
	box := must(outbox.Open(config))
	result := must(box.Wait(within(100*time.Second), 1))
	fmt.Printf("%s: %s seq %d gives %v, %v\n", os.Args[1], result.ID.Client, result.ID.Seq, result.Results, result.Err)
	check(box.Close())
}
