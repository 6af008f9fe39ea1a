// Command http measures writes over HTTP/JSON, in a closed loop, on a cluster of its own.
// Each writer has one connection to any node and adds to counters of its own,
// so it knows the total that every answer must have.
package main

import (
	"context"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"io"
	"log"
	"net/http"
	"os"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/parcelwise/waybill/internal/verify/devcluster"
)

const (
	warmup       = 3 * time.Second
	countersEach = 64
)

var (
	program  = flag.String("waybill", "bin/waybill", "the program")
	cpus     = flag.String("server-cpus", "0-11", "pin the nodes to these CPUs")
	writers  = flag.Int("writers", 1024, "clients, each with one write in flight")
	shards   = flag.Int("shards", 2000, "number of shards")
	duration = flag.Duration("duration", 15*time.Second, "how long to measure")
)

func main() {
	flag.Parse()
	if err := run(); err != nil {
		log.Fatal(err)
	}
}

func run() error {
	dir, err := os.MkdirTemp("/var/tmp", "waybill-http-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(dir)
	window := *duration / 2
	cluster, err := devcluster.Start(context.Background(), devcluster.Config{
		Dir: dir, Binary: *program, CPUs: *cpus, Shards: *shards, Window: window, KeepOutcomes: window * 3 / 2,
	})
	if err != nil {
		return err
	}
	defer cluster.Close()

	nodes, from := cluster.Addresses(), time.Now().Add(warmup)
	waits, errs := make([][]time.Duration, *writers), make([]error, *writers)
	var group sync.WaitGroup
	for i := range *writers {
		group.Go(func() { waits[i], errs[i] = write(nodes[i%len(nodes)], fmt.Sprint("writer-", i), from) })
	}
	group.Wait()
	all := slices.Concat(waits...)
	if err := errors.Join(errs...); err != nil || len(all) == 0 {
		return fmt.Errorf("failed after %d writes: %w", len(all), err)
	}
	slices.Sort(all)
	fmt.Printf("%d writers: %.0f writes/s, p50 %v, p99 %v, every total right\n", *writers, float64(len(all))/duration.Seconds(),
		all[len(all)/2].Round(100*time.Microsecond), all[len(all)*99/100].Round(100*time.Microsecond))
	return nil
}

// write returns the waits of the writes that began in the measured time.
func write(node, name string, from time.Time) (waits []time.Duration, err error) {
	client := &http.Client{Transport: &http.Transport{}, Timeout: 10 * time.Second}
	defer client.CloseIdleConnections()
	for n := 0; time.Since(from) < *duration; n++ {
		began := time.Now()
		body := fmt.Sprintf(`{"client":%q,"seq":%d,"key":"%s/%d","ops":[{"add":{"field":"n","amount":1}}]}`,
			name, began.UnixMicro(), name, n%countersEach)
		total, err := post(client, node, body)
		if err != nil {
			return waits, err
		}
		if want := n/countersEach + 1; total != want {
			return waits, fmt.Errorf("WRONG: %s got the total %d, not %d", body, total, want)
		}
		if began.After(from) {
			waits = append(waits, time.Since(began))
		}
	}
	return waits, nil
}

// post sends a write again while its outcome is unknown.
func post(client *http.Client, node, body string) (total int, err error) {
	for giveUp := time.Now().Add(*duration); time.Now().Before(giveUp); time.Sleep(20 * time.Millisecond) {
		response, err := client.Post("http://"+node+"/v1/write", "application/json", strings.NewReader(body))
		if err != nil {
			return 0, err
		}
		text, err := io.ReadAll(response.Body)
		var answer struct {
			Outcome string
			Results []struct {
				Total int `json:",string"`
			}
		}
		if err := errors.Join(err, response.Body.Close(), json.Unmarshal(text, &answer)); err != nil {
			return 0, err
		}
		if answer.Outcome == "APPLIED" && len(answer.Results) == 1 {
			return answer.Results[0].Total, nil
		}
		if answer.Outcome != "UNKNOWN" && answer.Outcome != "" {
			return 0, fmt.Errorf("%s got %s", body, text)
		}
	}
	return 0, fmt.Errorf("%s got no outcome", body)
}
