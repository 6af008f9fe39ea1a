package test

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/parcelwise/waybill/internal/verify/devcluster"
)

const scannerDir = "../examples/scanner-ts"

// buildScanner compiles the example, and returns its main file.
func buildScanner(t *testing.T) string {
	compiler := filepath.Join(scannerDir, "node_modules/typescript/bin/tsc")
	_, noNode := exec.LookPath("node")
	_, noCompiler := os.Stat(compiler)
	if err := errors.Join(noNode, noCompiler); err != nil {
		require.NotEqual(t, "true", os.Getenv("CI"), "CI may not skip this: %v", err)
		t.Skipf("this needs Node, and `npm ci` in %s: %v", scannerDir, err)
	}
	dir := t.TempDir()
	output, err := exec.Command("node", compiler, "--project", scannerDir, "--outDir", dir).CombinedOutput()
	require.NoError(t, err, string(output))
	require.NoError(t, os.WriteFile(filepath.Join(dir, "package.json"), []byte(`{"type":"module"}`), 0o600))
	return filepath.Join(dir, "main.js")
}

// badNetwork stands between the scanner and every node.
type badNetwork struct {
	mu      sync.Mutex
	applied int
	// afterApplying has what happens, by its count, in place of an answer that says APPLIED.
	afterApplying map[int]func()
	// losing makes the next write start an outage, and never arrive.
	losing    bool
	downUntil time.Time
	outage    time.Duration
	lookUps   []int // their statuses
}

func (n *badNetwork) before(t *testing.T, node *devcluster.Node) string {
	target, err := url.Parse(node.URL())
	require.NoError(t, err)
	proxy := httputil.NewSingleHostReverseProxy(target)
	proxy.ModifyResponse = n.seeResponse
	proxy.ErrorHandler = func(http.ResponseWriter, *http.Request, error) { panic(http.ErrAbortHandler) }
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if n.isUp(r) {
			proxy.ServeHTTP(w, r)
		} else {
			// This is a proxy's word, and no answer.
			http.Error(w, "no route", http.StatusConflict)
		}
	}))
	t.Cleanup(server.Close)
	return server.URL
}

func (n *badNetwork) goDown() { n.downUntil = time.Now().Add(n.outage) }

func (n *badNetwork) isUp(r *http.Request) bool {
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.losing && r.URL.Path == "/v1/write" {
		n.losing = false
		n.goDown()
	}
	return time.Now().After(n.downUntil)
}

func (n *badNetwork) seeResponse(response *http.Response) error {
	n.mu.Lock()
	defer n.mu.Unlock()
	if response.Request.URL.Path == "/v1/outcome" {
		n.lookUps = append(n.lookUps, response.StatusCode)
	}
	if response.Request.URL.Path != "/v1/write" || response.StatusCode != http.StatusOK {
		return nil
	}
	n.applied++
	n.losing = n.applied == 15
	if fault := n.afterApplying[n.applied]; fault != nil {
		fault()
		return errors.New("the answer is lost")
	}
	return nil
}

func TestTypeScriptScannerThroughAFailover(t *testing.T) {
	const window, scans, key = 3 * time.Second, 20, "parcel/1Z9"
	program := buildScanner(t)
	c := start(t, devcluster.Config{Window: window})
	owner, others := c.roles(key)
	network := &badNetwork{outage: window * 3 / 2}
	network.afterApplying = map[int]func(){2: func() {}, 5: owner.Kill, 10: network.goDown}

	args := []string{program, "--window-seconds", fmt.Sprint(window.Seconds())}
	for _, node := range c.Nodes() {
		args = append(args, network.before(t, node))
	}
	var input, complaints strings.Builder
	for cents := 1; cents <= scans; cents++ {
		fmt.Fprintln(&input, "1Z9", cents)
	}
	ctx, cancel := context.WithTimeout(t.Context(), patience)
	defer cancel()
	scanner := exec.CommandContext(ctx, "node", args...)
	scanner.Stdin, scanner.Stderr = strings.NewReader(input.String()), &complaints
	output, err := scanner.Output()
	require.NoError(t, err, complaints.String())

	answers := strings.Split(strings.TrimSpace(string(output)), "\n")
	events := c.settle(others[0], "/v1/history?field=history&key="+key, nil).Events
	require.Len(t, answers, scans)
	require.Len(t, events, scans)
	total := 0
	for i, line := range answers {
		total += i + 1
		var answer reply
		require.NoError(t, json.Unmarshal([]byte(line), &answer))
		require.Equal(t, []map[string]string{{"total": fmt.Sprint(total)}, {"position": fmt.Sprint(i + 1)}}, answer.Results, line)
		require.Equal(t, fmt.Sprint("collected ", i+1), events[i].Event)
	}
	require.Equal(t, fmt.Sprint(total), c.record(others[0], key).Counters["cod_cents"])
	require.False(t, owner.Running())
	network.mu.Lock()
	defer network.mu.Unlock()
	require.Subset(t, network.lookUps, []int{http.StatusOK, http.StatusConflict}, "both kinds of expired write were looked up")
}
