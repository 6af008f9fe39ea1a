//go:build ignore

package main

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"os"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/parcelwise/waybill/client"
)

func signal(with syscall.Signal, names ...string) {
	var cluster struct {
		Nodes []struct {
			Name string
			Pid  int
		}
	}
	check(json.Unmarshal(must(os.ReadFile(os.Getenv("T")+"/cluster.json")), &cluster))
	for _, node := range cluster.Nodes {
		if slices.Contains(names, node.Name) {
			check(syscall.Kill(node.Pid, with))
		}
	}
}

func main() {
	c := dial(client.Config{Name: "hub"})
	// A key for each shard that n4 and n5 take down, and one for a shard that is down only while n3 is too.
	var dead []string
	var mending string
	seen := map[uint32]bool{}
	for i := 0; len(dead) < 220 || mending == ""; i++ {
		key := fmt.Sprint("parcel/", i)
		route := must(c.Route(patient(), key))
		on := func(node string) bool { return slices.Contains(route.Replicas, node) }
		switch {
		case i == 20_000:
			panic("the replicas lie otherwise than expected")
		case on("n4") && on("n5") && !seen[route.Shard]:
			dead, seen[route.Shard] = append(dead, key), true
		case on("n3") && on("n4") != on("n5"):
			mending = key
		}
	}
	add := []client.Op{client.Add("cod_cents", 4000)}

	signal(syscall.SIGKILL, "n4", "n5")
	signal(syscall.SIGSTOP, "n3")
	time.Sleep(3 * time.Second)
	stuck := 220
	if control {
		stuck = 5
	}
	for _, key := range dead[:stuck] {
		if os.Getenv("READS") != "" {
			go c.Consume(key, "events", "").Next(context.Background())
		} else {
			check(c.WriteAsync(context.Background(), key, add, func(client.Receipt, error) {}))
		}
	}
	time.Sleep(100 * time.Millisecond)
	ended := make(chan client.Receipt, 1)
	check(c.WriteAsync(context.Background(), mending, add, func(r client.Receipt, err error) { check(err); ended <- r }))
	time.Sleep(30 * time.Second)

	signal(syscall.SIGCONT, "n3")
	for began := time.Now(); ; time.Sleep(100 * time.Millisecond) {
		body := fmt.Sprintf(`{"client":"other","seq":%d,"key":%q,"ops":[{"add":{"field":"n","amount":1}}]}`, time.Now().UnixMicro(), mending)
		if response := must(http.Post("http://"+addrs[0]+"/v1/write", "application/json", strings.NewReader(body))); response.StatusCode == 200 {
			fmt.Printf("the shard took another client's write %v after its majority was back\n", time.Since(began).Round(time.Millisecond))
			break
		} else if time.Since(began) > 30*time.Second {
			panic("the shard does not serve")
		}
	}
	began := time.Now()
	select {
	case receipt := <-ended:
		took := time.Since(began).Round(time.Millisecond)
		if took > 10*time.Second {
			bug("the write waited %v more for a shard that served, in %d attempts", took, receipt.Attempts)
		}
		mended("the write applied %v later, in %d attempts", took, receipt.Attempts)
	case <-time.After(60 * time.Second):
		bug("a shard has served for 60 s, and the write to it still waits")
	}
}
