// Command feeds measures consumers on a cluster of its own: how soon an event reaches one, and what
// many that wait cost. Each event is a follow-up of a write to another record. Linux only.
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"io"
	"log"
	"math/rand/v2"
	"net/http"
	"os"
	"os/exec"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/parcelwise/waybill/client"
	"github.com/parcelwise/waybill/internal/verify/devcluster"
)

const (
	warmup = 10 * time.Second
	// Each feed gets an event this often.
	gap = 50 * time.Millisecond
	// perClient is how many waiting readers share a connection of the library.
	perClient = 1000
)

var (
	program  = flag.String("waybill", "bin/waybill", "the program")
	cpus     = flag.String("server-cpus", "", "pin the nodes to these CPUs")
	port     = flag.Int("port", 7400, "the first node's")
	shards   = flag.Int("shards", 2000, "number of shards")
	rate     = flag.Int("rate", 0, "writes a second of the standard load, with follow-ups, to run meanwhile")
	feeds    = flag.Int("feeds", 16, "feeds that get events, each with one consumer")
	idle     = flag.Int("idle", 0, "more readers, which wait at the first node for the whole run")
	idleKeys = flag.Int("idle-keys", 1, "the records that those wait for. In the end each gets an event")
	overHTTP = flag.Bool("http", false, "give each of those an HTTP connection")
	duration = flag.Duration("duration", 20*time.Second, "how long to measure")
)

func main() {
	flag.Parse()
	if err := run(context.Background()); err != nil {
		log.Fatal(err)
	}
}

func run(ctx context.Context) error {
	dir, err := os.MkdirTemp("/var/tmp", "waybill-feeds-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(dir)
	cluster, err := devcluster.Start(ctx, devcluster.Config{Dir: dir, Binary: *program, Shards: *shards, CPUs: *cpus, Port: *port})
	if err != nil {
		return err
	}
	defer cluster.Close()
	c, err := client.Dial(ctx, client.Config{Name: "feeds", Addrs: cluster.Addresses()})
	if err != nil {
		return err
	}
	defer c.Close()

	var readers, busy errgroup.Group
	if err := startReaders(ctx, cluster.Nodes()[0], &readers); err != nil {
		return err
	}
	if *rate > 0 {
		load := exec.Command(*program, "bench", "--follow-ups", "--addr", strings.Join(cluster.Addresses(), ","),
			"--rate", strconv.Itoa(*rate), "--duration", (warmup + *duration).String())
		load.Stdout, load.Stderr = os.Stdout, os.Stderr
		busy.Go(load.Run)
	}
	m := &measure{client: c, from: time.Now().Add(warmup), until: time.Now().Add(warmup + *duration)}
	for i := range *feeds {
		busy.Go(func() error { return m.follow(ctx, fmt.Sprint("feed/", i)) })
	}
	time.Sleep(warmup)
	before := cpuTime(cluster)
	time.Sleep(*duration)
	cores := float64(cpuTime(cluster)-before) / float64(*duration)
	if err := busy.Wait(); err != nil {
		return err
	}
	slices.Sort(m.delays)
	n := len(m.delays)
	fmt.Printf("%d events, from the write's call to the consumer: p50 %v, p99 %v, max %v; nodes use %.2f cores\n",
		n, m.delays[n/2].Round(time.Millisecond/10), m.delays[n*99/100].Round(time.Millisecond/10), m.delays[n-1].Round(time.Millisecond/10), cores)
	err = wakeReaders(ctx, c, &readers)
	for _, node := range cluster.Nodes() {
		fmt.Printf("%s: at most %d MiB\n", node.Name, procNumber(node, "status", `VmHWM:\s*(\d+)`)>>10)
	}
	return err
}

type measure struct {
	client      *client.Client
	from, until time.Time

	mu     sync.Mutex
	delays []time.Duration
}

// follow sends events to a feed at a steady rate, and demands that each arrives once.
func (m *measure) follow(ctx context.Context, key string) error {
	count := int(time.Until(m.until) / gap)
	sent := make([]atomic.Pointer[time.Time], count)
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error {
		for consumer, got := m.client.Consume(key, "events", ""), 0; got < count; {
			page, err := consumer.Next(ctx)
			if err != nil {
				return err
			}
			for _, event := range page.Events {
				i, _ := strconv.Atoi(event.Event) // Anything else would pass for event 0, again.
				at := sent[i].Swap(nil)
				if got++; at == nil || event.Position != uint64(got) {
					return fmt.Errorf("%s has the wrong event %v", key, event)
				}
				m.note(*at)
			}
		}
		return nil
	})
	for i, began := 0, time.Now().Add(rand.N(gap)); i < count; i++ {
		at := began.Add(time.Duration(i) * gap)
		time.Sleep(time.Until(at))
		sent[i].Store(&at)
		group.Go(func() error {
			then := client.Then(key, client.Append("events", strconv.Itoa(i)))
			_, err := m.client.WriteThen(ctx, fmt.Sprint(key, "/parcel/", i), []client.Op{client.Add("cod_cents", 4000)}, then)
			return err
		})
	}
	return group.Wait()
}

func (m *measure) note(sent time.Time) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if sent.After(m.from) {
		m.delays = append(m.delays, time.Since(sent))
	}
}

func idleKey(i int) string { return fmt.Sprint("idle/", i%*idleKeys) }

func startReaders(ctx context.Context, node *devcluster.Node, readers *errgroup.Group) (err error) {
	var c *client.Client
	for i := range *idle {
		if *overHTTP {
			time.Sleep(200 * time.Microsecond) // Or the listener's backlog overflows.
			readers.Go(func() error { return awaitOverHTTP(node.URL() + "/v1/history?field=events&wait=5m&key=" + idleKey(i)) })
			continue
		}
		if i%perClient == 0 {
			if c, err = client.Dial(ctx, client.Config{Name: "idle", Addrs: []string{node.Listen}}); err != nil {
				return err
			}
		}
		consumer := c.Consume(idleKey(i), "events", "")
		readers.Go(func() error {
			_, err := consumer.Next(ctx)
			return err
		})
	}
	return nil
}

func awaitOverHTTP(url string) error {
	response, err := http.Get(url)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	if !strings.Contains(string(body), "at last") {
		return errors.Join(fmt.Errorf("a reader got %s", body), err)
	}
	return nil
}

func wakeReaders(ctx context.Context, c *client.Client, readers *errgroup.Group) error {
	if *idle == 0 {
		return nil
	}
	began := time.Now()
	var writes errgroup.Group
	writes.SetLimit(256)
	for i := range *idleKeys {
		writes.Go(func() error {
			_, err := c.Write(ctx, idleKey(i), client.Append("events", "at last"))
			return err
		})
	}
	if err := errors.Join(writes.Wait(), readers.Wait()); err != nil {
		return err
	}
	fmt.Printf("%d readers had their events after %v\n", *idle, time.Since(began).Round(time.Millisecond))
	return nil
}

func cpuTime(cluster *devcluster.Cluster) (total time.Duration) {
	const tick = 10 * time.Millisecond
	for _, node := range cluster.Nodes() {
		total += tick * time.Duration(procNumber(node, "stat", `\)(?: \S+){11} (\d+)`)+procNumber(node, "stat", `\)(?: \S+){12} (\d+)`))
	}
	return total
}

// procNumber returns 0 if the number is not there.
func procNumber(node *devcluster.Node, file, pattern string) (number int) {
	text, _ := os.ReadFile(fmt.Sprintf("/proc/%d/%s", node.PID(), file))
	if match := regexp.MustCompile(pattern).FindSubmatch(text); match != nil {
		number, _ = strconv.Atoi(string(match[1]))
	}
	return number
}
