//go:build ignore

package main

import (
	"fmt"
	"os"
	"os/exec"
	"time"

	"github.com/parcelwise/waybill/client"
	"github.com/parcelwise/waybill/client/outbox"
)

const writes = 20

// scanner opens an outbox, and sends what is in it.
func scanner(path string) {
	box, err := outbox.Open(outbox.Config{Path: path, Client: client.Config{Name: "scanner", Addrs: addrs}})
	fmt.Printf("process %d, Open: %v\n", os.Getpid(), err)
	if err != nil {
		return
	}
	for end := time.Now().Add(30 * time.Second); must(box.Status()).Unsettled > 0 && time.Now().Before(end); {
		time.Sleep(50 * time.Millisecond)
	}
	check(box.Close())
}

func main() {
	if len(os.Args) > 1 {
		scanner(os.Args[1])
		return
	}
	dir := os.Getenv("T")
	path := dir + "/outbox.db"
	box := must(outbox.Open(outbox.Config{Path: path, Client: client.Config{Name: "scanner", Addrs: []string{loopback(port + 50)}}}))
	for range writes {
		must(box.Put(outbox.Write{Key: "parcel", Ops: []client.Op{client.Add("cod_cents", 4000)}}))
	}
	check(box.Close())

	// The nodes are paused until both have tried to open it.
	pause := func(how string) {
		check(exec.Command("sh", "-c", `kill -`+how+` $(jq '.nodes[].pid' "$T/cluster.json")`).Run())
	}
	pause("STOP")
	var scanners []*exec.Cmd
	for i := range 2 {
		if i == 1 && !control {
			_ = os.Remove(path + ".lock")
		}
		process := exec.Command(os.Args[0], path)
		process.Stdout, process.Stderr = os.Stdout, os.Stderr
		check(process.Start())
		scanners = append(scanners, process)
		time.Sleep(300 * time.Millisecond)
	}
	pause("CONT")
	for _, process := range scanners {
		check(process.Wait())
	}
	total := must(dial(client.Config{Name: "check"}).Get(patient(), "parcel")).Counters["cod_cents"]
	if total != writes*4000 {
		bug("%d writes of 4000 were queued, and the total is %d", writes, total)
	}
	mended("the total is %d", total)
}
