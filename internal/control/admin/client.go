package admin

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"strings"
	"time"

	"github.com/parcelwise/waybill/api"
	"github.com/parcelwise/waybill/internal/base/byname"
)

var plainHTTP = byname.Client(&http.Transport{Proxy: http.ProxyFromEnvironment, IdleConnTimeout: time.Minute})

// Client calls the API.
type Client struct {
	// Addr is a node's URL, such as http://127.0.0.1:7400, or several with commas
	// between. The scheme may be left out. Each call goes to the first that can serve it,
	// but one that has lately kept a call waiting in vain is asked last.
	Addr string
	// HTTP defaults to one without TLS settings of its own.
	HTTP *http.Client
	// Token, if set, must have the role admin. An Addr without a scheme then means https.
	Token string
	// Renewal, if set, replaces Token once that is refused.
	Renewal *Renewal
	// Progress, if set, is told how a long operation stands whenever that changes.
	Progress func(string)
	// Warn, if set, is told what an operation that succeeds has left undone.
	Warn func(string)
}

// Status sums up the cluster.
func (c *Client) Status(ctx context.Context) (Status, error) {
	var status Status
	err := c.call(ctx, "GET", "status", nil, &status)
	return status, err
}

// Nodes lists the nodes.
func (c *Client) Nodes(ctx context.Context) ([]Node, error) {
	var nodes []Node
	err := c.call(ctx, "GET", "nodes", nil, &nodes)
	return nodes, err
}

// Shards lists the shards.
func (c *Client) Shards(ctx context.Context) ([]Shard, error) {
	var shards []Shard
	err := c.call(ctx, "GET", "shards", nil, &shards)
	return shards, err
}

// Undrain lets nodes take replicas again.
func (c *Client) Undrain(ctx context.Context, names ...string) error {
	return c.submit(ctx, "POST", "nodes/undrain", DrainRequest{Nodes: names}, new(Edited))
}

// Decide ends a dispute over a rival map, and returns the nodes that it had stopped.
func (c *Client) Decide(ctx context.Context, decision Decision) (Decided, error) {
	var decided Decided
	err := c.call(ctx, "POST", "catalog/decide", decision, &decided)
	return decided, err
}

// SuspendCatalog takes the catalog down for d, as a drill. Zero brings it back.
func (c *Client) SuspendCatalog(ctx context.Context, d time.Duration) error {
	return c.call(ctx, "POST", "catalog/suspend?for="+url.QueryEscape(d.String()), nil, new(struct{}))
}

func (c *Client) addrs() []string { return strings.Split(c.Addr, ",") }

func (c *Client) call(ctx context.Context, method, path string, request, answer any) error {
	_, err := c.callAny(ctx, c.addrs(), method, path, request, answer)
	return err
}

// callAny returns the index of the first address that answers, or refuses for good.
func (c *Client) callAny(ctx context.Context, addrs []string, method, path string, request, answer any) (_ int, failure error) {
	for _, i := range silent.last(addrs) {
		began := time.Now()
		err := c.callNode(ctx, addrs[i], method, path, request, answer)
		if ctx.Err() == nil {
			silent.note(addrs[i], began, err)
		}
		if status := statusOf(err); err == nil || status != 0 && status != http.StatusServiceUnavailable {
			return i, err
		}
		// A node's reason says more than another's silence.
		if statusOf(failure) == 0 {
			failure = err
		}
	}
	return 0, failure
}

func (c *Client) callNode(ctx context.Context, addr, method, path string, request, answer any) error {
	ctx, cancel := context.WithTimeout(ctx, 30*time.Second)
	defer cancel()
	var body io.Reader
	if request != nil {
		text, err := json.Marshal(request)
		if err != nil {
			return err
		}
		body = bytes.NewReader(text)
	}
	response, err := c.Open(ctx, addr, method, path, body)
	if err != nil {
		return err
	}
	defer response.Close()
	return json.NewDecoder(response).Decode(answer)
}

// Open sends one request to one node, and returns the answer's body. A refusal is an *Error.
func (c *Client) Open(ctx context.Context, addr, method, path string, body io.Reader) (io.ReadCloser, error) {
	base := strings.TrimSuffix(addr, "/")
	switch {
	case strings.Contains(base, "://"):
	case c.Token != "":
		base = "https://" + base
	default:
		base = "http://" + base
	}
	req, err := http.NewRequestWithContext(ctx, method, base+Prefix+path, body)
	if err != nil {
		return nil, err
	}
	token := c.token()
	if token != "" {
		req.Header.Set("Authorization", "Bearer "+token)
	}
	resp, err := cmp.Or(c.HTTP, plainHTTP).Do(req)
	if err != nil {
		return nil, fmt.Errorf("no node answers at %s: %w", base, err)
	}
	if resp.StatusCode == http.StatusOK {
		return resp.Body, nil
	}
	defer resp.Body.Close()
	refusal := &Error{Status: resp.StatusCode}
	if resp.StatusCode == http.StatusUnauthorized && c.renew(token) {
		refusal.Status = http.StatusServiceUnavailable // The caller then asks again.
	}
	text, _ := io.ReadAll(io.LimitReader(resp.Body, 4<<10))
	// The client port refuses a token in its own form, with a cause and a reason.
	var said struct{ Error, Cause, Reason string }
	_ = json.Unmarshal(text, &said)
	refusal.Foreign = resp.Header.Get(refusalHeader) == "" && api.Cause_value[said.Cause] == 0
	refusal.Message = cmp.Or(said.Error, said.Reason,
		fmt.Sprintf("%s answered %s, with %.100q. Is that a node's client port, and the right one of http and https?",
			base, resp.Status, bytes.TrimSpace(text)))
	return nil, refusal
}
