package server

import (
	"bufio"
	"crypto/tls"
	"encoding/json"
	"fmt"
	"log"
	"math/rand/v2"
	"net"
	"net/http"
	"os"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/parcelwise/waybill/api"
)

// The benchmarks' clients are the standard load's: hub servers send 88% of the writes.
const (
	hubs, hubWindow         = 900, 256
	scanners, scannerWindow = 5100, 4

	warmTime    = 3 * time.Second
	measureTime = 5 * time.Second

	// clientPlanVariable, if set, turns the test program into the clients.
	clientPlanVariable = "WAYBILL_BENCH_CLIENTS"
)

type clientPlan struct {
	Address, Via string
	Rate         int
}

// benchClient uses the time of each send as its tag.
type benchClient struct {
	peer
	window int64
	open   atomic.Int64

	mu sync.Mutex
	clientTally
}

type clientTally struct {
	waits   []time.Duration
	refused int
	// silence is the longest that a client with a request open went without a frame.
	silence time.Duration
}

var clientsStart = time.Now()

func runClients(encodedPlan string) {
	var plan clientPlan
	must(json.Unmarshal([]byte(encodedPlan), &plan))
	clients := make([]*benchClient, hubs+scanners)
	for i := range clients {
		clients[i] = &benchClient{peer: dialForBench(plan), window: scannerWindow}
		if i < hubs {
			clients[i].window = hubWindow
		}
		go clients[i].listen()
	}
	fmt.Println("connected")
	time.Sleep(time.Second) // The server weighs its idle connections.

	const senders = 3
	for range senders {
		go sendAtRandom(clients, float64(plan.Rate)/senders)
	}
	time.Sleep(warmTime)
	collect(clients)
	fmt.Println("warm")
	time.Sleep(measureTime)

	fromScanners, fromHubs := collect(clients[hubs:]), collect(clients[:hubs])
	waits := slices.Concat(fromScanners.waits, fromHubs.waits)
	slices.Sort(waits)
	must(json.NewEncoder(os.Stdout).Encode(map[string]float64{
		"served/s":   float64(len(waits)) / measureTime.Seconds(),
		"scanners/s": float64(len(fromScanners.waits)) / measureTime.Seconds(),
		"refused/s":  float64(fromScanners.refused+fromHubs.refused) / measureTime.Seconds(),
		"p50-ms":     waits[len(waits)/2].Seconds() * 1000,
		"p99-ms":     waits[len(waits)*99/100].Seconds() * 1000,
		"silence-ms": max(fromScanners.silence, fromHubs.silence).Seconds() * 1000,
	}))
}

func must(err error) {
	if err != nil {
		log.Fatal(err)
	}
}

func dialForBench(plan clientPlan) peer {
	conn, err := net.Dial("tcp", plan.Address)
	must(err)
	if strings.Contains(plan.Via, "tls") {
		conn = tls.Client(conn, &tls.Config{InsecureSkipVerify: true})
	}
	_, err = conn.Write([]byte(upgradeRequest))
	must(err)
	reader := bufio.NewReader(conn)
	_, err = http.ReadResponse(reader, nil)
	must(err)
	return peer{conn: conn, reader: reader}
}

// sendAtRandom sends scans as a Poisson process. A client whose window is full skips its turn.
func sendAtRandom(clients []*benchClient, rate float64) {
	request := bigWrite(0, 100)
	scan := request.GetWrite()
	scan.Ops = append(scan.Ops, &api.Op{Op: &api.Op_Move{Move: &api.Move{Field: "state", From: "sorted", To: "in_transit"}}})
	var frame []byte
	for due := time.Now(); ; due = due.Add(time.Duration(rand.ExpFloat64() / rate * float64(time.Second))) {
		time.Sleep(time.Until(due))
		c := clients[rand.IntN(hubs)]
		if rand.IntN(100) < 12 {
			c = clients[hubs+rand.IntN(scanners)]
		}
		if c.open.Load() >= c.window {
			continue
		}
		c.open.Add(1)
		scan.Key, request.Tag = fmt.Sprint("parcel/", rand.Uint32()), uint64(time.Since(clientsStart))
		frame = api.AppendFrame(frame[:0], request)
		_, err := c.conn.Write(frame)
		must(err)
	}
}

func (c *benchClient) listen() {
	var heard time.Duration
	for {
		response, err := c.read()
		must(err)
		now, sent := time.Since(clientsStart), time.Duration(response.Tag)
		c.mu.Lock()
		if response.Tag != 0 {
			c.open.Add(-1)
			c.silence = max(c.silence, now-max(heard, sent))
			if response.GetAnswer().GetOutcome() == api.Outcome_APPLIED {
				c.waits = append(c.waits, now-sent)
			} else {
				c.refused++
			}
		}
		c.mu.Unlock()
		heard = now
	}
}

// collect sums the clients' tallies and starts new ones.
func collect(clients []*benchClient) (sum clientTally) {
	for _, c := range clients {
		c.mu.Lock()
		sum.waits = append(sum.waits, c.waits...)
		sum.refused += c.refused
		sum.silence = max(sum.silence, c.silence)
		c.clientTally = clientTally{}
		c.mu.Unlock()
	}
	return sum
}
