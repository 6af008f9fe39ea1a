// Package test checks the promises from outside: real processes, sockets and
// disks, and nothing but the HTTP API.
package test

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"net/url"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/parcelwise/waybill/internal/verify/devcluster"
	"github.com/parcelwise/waybill/internal/verify/devcluster/devtest"
)

// patience is far longer than anything should take. These tests check answers, not speed.
const patience = 90 * time.Second

var binary string

func TestMain(m *testing.M) { devtest.Main(m, &binary) }

type cluster struct {
	*devcluster.Cluster
	t *testing.T
	// lastSeq is that of the latest write that collect made.
	lastSeq *uint64
}

func start(t *testing.T, config devcluster.Config) cluster {
	t.Parallel()
	return startProgram(t, binary, config)
}

func startProgram(t *testing.T, program string, config devcluster.Config) cluster {
	config.Dir, config.Binary = t.TempDir(), program
	if config.Shards == 0 {
		config.Shards = 8
	}
	config.OnExit = func(node *devcluster.Node, err error) { t.Errorf("%s ended by itself: %v", node.Name, err) }
	running, err := devcluster.Start(t.Context(), config)
	require.NoError(t, err)
	t.Cleanup(func() {
		require.NoError(t, running.Close())
		for _, node := range running.Nodes() {
			if log, err := os.ReadFile(node.Log); err == nil && t.Failed() {
				t.Logf("%s:\n%s", node.Name, log)
			}
			requireNoNewFields(t, node)
		}
	})
	return cluster{Cluster: running, t: t, lastSeq: new(uint64)}
}

// reply has the fields of every kind of answer.
type reply struct {
	Status  int `json:"-"`
	Outcome string
	Reason  string
	Results []map[string]string
	Now     uint64 `json:",string"`

	Counters, States, Histories map[string]string
	Events                      []struct{ Position, Event, Client, Seq string }
	ExpiresAt                   uint64 `json:",string"`
	Next, Cursor                string
	Cause, Position, KeptFrom   string
	Stuck                       bool

	Answers, Records []reply
	Found            bool
	Key              string

	Shard    int
	Owner    string
	Replicas []string
}

type write struct {
	Client string     `json:"client"`
	Seq    uint64     `json:"seq"`
	After  uint64     `json:"after,omitempty"`
	Key    string     `json:"key"`
	Ops    []op       `json:"ops,omitempty"`
	Then   []followUp `json:"then,omitempty"`
	With   []followUp `json:"with,omitempty"`

	Lineage string `json:"lineage,omitempty"`
}

type op map[string]map[string]any

func add(amount int) op       { return op{"add": {"field": "cod_cents", "amount": amount}} }
func event(text string) op    { return op{"append": {"field": "history", "event": text}} }
func move(from, to string) op { return op{"move": {"field": "state", "from": from, "to": to}} }

// try makes one attempt. Silence and broken connections mean UNKNOWN.
func try(node *devcluster.Node, path string, body any) reply {
	method, encoded := http.MethodGet, []byte(nil)
	if body != nil {
		method = http.MethodPost
		encoded, _ = json.Marshal(body)
	}
	ctx, cancel := context.WithTimeout(context.Background(), patience)
	defer cancel()
	request, _ := http.NewRequestWithContext(ctx, method, node.URL()+path, bytes.NewReader(encoded))
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return reply{Outcome: "UNKNOWN", Reason: err.Error()}
	}
	defer response.Body.Close()
	answer := reply{Status: response.StatusCode}
	if err := json.NewDecoder(response.Body).Decode(&answer); err != nil {
		return reply{Outcome: "UNKNOWN", Reason: err.Error()}
	}
	return answer
}

// settle retries on one node until the answer is final.
func (c cluster) settle(node *devcluster.Node, path string, body any) reply {
	c.t.Helper()
	var answer reply
	for deadline := time.Now().Add(patience); time.Now().Before(deadline); time.Sleep(20 * time.Millisecond) {
		if answer = try(node, path, body); answer.Outcome != "UNKNOWN" {
			return answer
		}
	}
	require.FailNow(c.t, "no final answer", "%s %+v: %+v", path, body, answer)
	return answer
}

func (c cluster) write(node *devcluster.Node, w write) reply {
	c.t.Helper()
	return c.settle(node, "/v1/write", w)
}

func (c cluster) record(node *devcluster.Node, key string) reply {
	c.t.Helper()
	return c.settle(node, "/v1/record?key="+url.QueryEscape(key), nil)
}

func outcomePath(w write) string {
	return fmt.Sprintf("/v1/outcome?client=%s&seq=%d&key=%s", url.QueryEscape(w.Client), w.Seq, url.QueryEscape(w.Key))
}

func (c cluster) now(node *devcluster.Node) uint64 {
	c.t.Helper()
	return c.settle(node, "/v1/time", nil).Now
}

// roles returns the owner of key and the other nodes.
func (c cluster) roles(key string) (owner *devcluster.Node, others []*devcluster.Node) {
	c.t.Helper()
	owner = c.Node(c.settle(c.Nodes()[0], "/v1/route?key="+url.QueryEscape(key), nil).Owner)
	for _, node := range c.Nodes() {
		if node != owner {
			others = append(others, node)
		}
	}
	return owner, others
}

// collect adds $40 to a parcel under a new id, and returns the write with its answer.
func (c cluster) collect(node *devcluster.Node, key string) (write, reply) {
	c.t.Helper()
	// Nodes' times differ a little, and it is a client's duty to keep its seqs rising.
	*c.lastSeq = max(*c.lastSeq+1, c.now(node))
	w := write{Client: "scanner-17", Seq: *c.lastSeq, Key: key, Ops: []op{add(4000), event("collected $40")}}
	answer := c.write(node, w)
	require.Equal(c.t, "APPLIED", answer.Outcome, answer.Reason)
	return w, answer
}

func (c cluster) requireOriginal(node *devcluster.Node, w write, original reply) {
	c.t.Helper()
	again := c.write(node, w)
	again.Now = original.Now
	require.Equal(c.t, original, again)
}

func (c cluster) restart(nodes ...*devcluster.Node) {
	c.t.Helper()
	for _, node := range nodes {
		require.NoError(c.t, node.Restart())
	}
	require.NoError(c.t, c.WaitReady(c.t.Context()))
}

// freeze pauses a node, and returns once all its threads have stopped. The signal alone
// wakes one thread to stop the rest, and on busy cores they may answer a peer meanwhile.
func (c cluster) freeze(node *devcluster.Node) {
	c.t.Helper()
	require.NoError(c.t, node.Pause())
	require.Eventually(c.t, func() bool { return allStopped(node.PID()) }, patience, time.Millisecond)
}

// allStopped can tell only on Linux, and elsewhere takes it on trust.
func allStopped(pid int) bool {
	threads, _ := filepath.Glob(fmt.Sprintf("/proc/%d/task/*/status", pid))
	for _, thread := range threads {
		if status, _ := os.ReadFile(thread); !bytes.Contains(status, []byte("State:\tT")) {
			return false
		}
	}
	return true
}
