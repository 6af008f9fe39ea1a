// Command ways times every way into a cluster: each library, each outbox, and plain HTTP and gRPC. It checks every answer and every total.
// README.md has the method.
package main

import (
	"context"
	"flag"
	"fmt"
	"log"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"

	"github.com/parcelwise/waybill/internal/verify/devcluster"
)

var (
	only       = flag.String("only", "", "a regular expression for the trials to run, whose names are like python/flood/30ms/100")
	serverCPUs = flag.String("server-cpus", "", "pin the nodes to these CPUs")
	port       = flag.Int("port", 0, "the nodes' first port; 0 picks free ones")
	shards     = flag.Int("shards", 64, "number of shards")
	as         = flag.String("worker", "", "be the worker for go, http or grpc")
)

func main() {
	flag.Parse()
	do := run
	if *as != "" {
		do = work
	}
	if err := do(); err != nil {
		log.Fatal(err)
	}
}

func run() error {
	wanted, err := regexp.Compile(*only)
	if err != nil {
		return err
	}
	dir, err := os.MkdirTemp("", "waybill-ways-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(dir)
	program := filepath.Join(dir, "waybill")
	if output, err := exec.Command("go", "build", "-o", program, "./cmd/waybill").CombinedOutput(); err != nil {
		return fmt.Errorf("run this from the project's root: %w: %s", err, output)
	}
	fmt.Printf(columns, "trial", "count", "seconds", "a second", "p50 ms", "p99 ms", "nodes µs", "client µs", "goal")
	for _, way := range ways {
		trials := slices.DeleteFunc(trialsOf(way), func(t trial) bool { return !wanted.MatchString(t.String()) })
		if len(trials) == 0 {
			continue
		}
		if err := runWay(program, filepath.Join(dir, way), trials); err != nil {
			return err
		}
	}
	fmt.Println("Every answer and every total was right.")
	return nil
}

// runWay gives one way's trials a cluster and a worker of their own.
func runWay(program, dir string, trials []trial) error {
	defer os.RemoveAll(dir)
	cluster, err := devcluster.Start(context.Background(), devcluster.Config{Dir: dir, Binary: program, CPUs: *serverCPUs, Shards: *shards, Port: *port})
	if err != nil {
		return err
	}
	defer cluster.Close()
	w, err := startWorker(trials[0].way, dir)
	if err != nil {
		return err
	}
	defer w.stop()
	for i, t := range slices.Insert(trials, 0, trial{way: trials[0].way, mode: "flood", count: 20_000, event: small}) {
		got, err := measure(cluster, w, t, fmt.Sprint("trial-", i))
		if err != nil {
			return fmt.Errorf("%v: %w", t, err)
		}
		if i > 0 { // The first warms the nodes and the compilers up.
			t.report(got)
		}
	}
	return nil
}
