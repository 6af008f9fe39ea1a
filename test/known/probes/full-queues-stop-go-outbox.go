//go:build ignore

package main

import (
	"encoding/json"
	"fmt"
	"os"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/parcelwise/waybill/client"
	"github.com/parcelwise/waybill/client/outbox"
)

func main() {
	var cluster struct {
		Nodes []struct {
			Name, HTTP string
			Pid        int
		}
	}
	check(json.Unmarshal(must(os.ReadFile(os.Getenv("T")+"/cluster.json")), &cluster))
	const feed = "feed/delivered"
	c := dial(client.Config{Name: "setup"})
	victims := must(c.Route(patient(), feed)).Replicas[:2]
	// One key in each of 17 shards that keep their majority.
	var keys []string
	seen := map[uint32]bool{}
	for i := 0; len(keys) < 17 && i < 5000; i++ {
		key := fmt.Sprint("parcel/", i)
		route := must(c.Route(patient(), key))
		if !seen[route.Shard] && !(slices.Contains(route.Replicas, victims[0]) && slices.Contains(route.Replicas, victims[1])) {
			seen[route.Shard], keys = true, append(keys, key)
		}
	}
	live, sources := keys[16], keys[:16]
	var up []string
	for _, node := range cluster.Nodes {
		if !slices.Contains(victims, node.Name) {
			up = append(up, node.HTTP)
		} else if !control {
			check(syscall.Kill(node.Pid, syscall.SIGKILL))
		}
	}
	ops := []client.Op{client.Add("cod", 4000)}
	// Large events only fill the queue sooner: 8 MiB are 40,000 small ones.
	then := []client.FollowUp{client.Then(feed, client.Append("events", strings.Repeat("x", 60<<10)), client.Trim("events", 1<<40))}

	// Their queues fill. A scanner's outbox then has one write with a follow-up for each of the 16, and a plain one.
	filled := make(chan bool)
	for _, key := range sources {
		go func() {
			filler := dial(client.Config{Name: "scanner", Addrs: up})
			for i := 0; i < 200 && !control; i++ {
				if _, err := filler.WriteThen(within(5*time.Second), key, ops, then...); err != nil {
					break
				}
			}
			filled <- filler.Close() == nil
		}()
	}
	for range sources {
		<-filled
	}
	box := must(outbox.Open(outbox.Config{Path: os.Getenv("T") + "/outbox", Client: client.Config{Name: "scanner", Addrs: up}}))
	for _, key := range sources {
		must(box.Put(outbox.Write{Key: key, Ops: ops, Then: then}))
	}
	time.Sleep(2 * time.Second)
	_, err := box.Wait(within(20*time.Second), must(box.Put(outbox.Write{Key: live, Ops: ops})))
	fmt.Printf("outbox: a plain write to another shard: %v; %+v\n", err, must(box.Status()))
	if err != nil {
		bug("writes that got QUEUE_FULL kept a plain write to a sound shard in the outbox for 20 s")
	}
	mended("the sound shard went on")
}
