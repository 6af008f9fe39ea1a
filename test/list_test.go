package test

import (
	"fmt"
	"math"
	"net/url"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/parcelwise/waybill/api"
	"github.com/parcelwise/waybill/client"
	"github.com/parcelwise/waybill/internal/verify/devcluster"
)

// list returns the keys of all pages.
func (c cluster) list(node *devcluster.Node, prefix string, limit int) (keys []string) {
	c.t.Helper()
	for after, more := "", true; more; more = after != "" {
		page := c.settle(node, fmt.Sprintf("/v1/records?prefix=%s&after=%s&limit=%d", url.QueryEscape(prefix), url.QueryEscape(after), limit), nil)
		require.Equal(c.t, 200, page.Status, page.Reason)
		for _, r := range page.Records {
			keys = append(keys, r.Key)
		}
		after = page.Next
	}
	return keys
}

func TestAListHasOnlyWhatAReadWouldFind(t *testing.T) {
	c := start(t, devcluster.Config{Nodes: 1})
	node := c.Nodes()[0]
	apply := func(key string, ops []op, then ...followUp) reply {
		answer := c.write(node, c.stampThen(node, key, ops, then...))
		require.Equal(t, "APPLIED", answer.Outcome, answer.Reason)
		return answer
	}
	aboard, gone := []op{{"set": {"field": "aboard", "to": "yes"}}}, []op{{"delete": {"field": "aboard"}}}
	for _, name := range []string{"1", "2", "3"} {
		apply("parcel/"+name, []op{move("", "loaded")}, followUp{"van/17/" + name, aboard})
	}
	apply("parcel/2", []op{move("loaded", "delivered")}, followUp{"van/17/2", gone})
	apply(api.ClaimKey("scanner-17/a"), []op{event("claim")})
	expires := apply("parcel/4", []op{add(1), {"expire": {"ttlSeconds": 1}}}).Now + 1e6
	c.awaitMetric("waybill_follow_ups_applied_total", 4)
	for c.now(node) <= expires+1000 {
		time.Sleep(20 * time.Millisecond)
	}

	require.Equal(t, []string{"parcel/1", "parcel/2", "parcel/3", "van/17/1", "van/17/3"}, c.list(node, "", 2))
	page := new(api.RecordPage)
	require.NoError(t, c.dialRPC(node).read("ListRecords", &api.ListRequest{Prefix: "parcel/", After: "parcel/1", Limit: 1}, page))
	require.Equal(t, "parcel/2", page.Next)
	require.Equal(t, map[string]string{"state": "delivered"}, page.Records[0].States)
	require.Len(t, c.list(node, "van/17/", math.MaxInt), 2)
	for _, query := range []string{"limit=-1", "prefix=%ff", "key=a", "after=a&after=b"} {
		require.Equal(t, 400, try(node, "/v1/records?"+query, nil).Status, query)
	}
}

// A node that wakes believes that it owns its shards, and lacks what was written meanwhile.
func TestAListHasEveryAcknowledgedWriteOrFails(t *testing.T) {
	c := start(t, devcluster.Config{Nodes: 4})
	nodes := c.Nodes()
	var keys []string
	writeSome := func() {
		for range 16 {
			keys = append(keys, fmt.Sprint("parcel/", len(keys)))
			c.collect(nodes[0], keys[len(keys)-1])
		}
		slices.Sort(keys)
	}
	for _, node := range nodes {
		writeSome()
		require.Equal(t, keys, c.list(node, "", 25))
	}
	c.freeze(nodes[3])
	writeSome()
	require.Equal(t, keys, c.list(nodes[1], "", 25))
	require.NoError(t, nodes[3].Resume())
	require.Equal(t, keys, c.list(nodes[3], "", 1000))

	replicas := c.settle(nodes[0], "/v1/route?key=parcel/0", nil).Replicas
	c.Node(replicas[0]).Kill()
	c.Node(replicas[1]).Kill()
	refusal := try(c.Node(replicas[2]), "/v1/records", nil)
	require.Equal(t, 503, refusal.Status, "%+v", refusal)
	require.Empty(t, refusal.Records)
}

func (n narrowed) triesLists() {
	for prefix, refused := range map[string]bool{"parcel/": false, "parcel/3": false, "": true, "parcel": true, "depot/": true, api.ClaimPrefix: true} {
		// It begins before the prefix, where the token may not read.
		request, page := &api.ListRequest{Prefix: prefix, After: "a", Limit: 1000}, new(api.RecordPage)
		require.Equal(n.t, refused, status.Code(n.rpc.read("ListRecords", request, page)) == codes.PermissionDenied, prefix)
		require.Equal(n.t, refused, len(page.Records) == 0, prefix)
		require.NotRegexp(n.t, "depot|van|zone", page.String())
		require.Equal(n.t, refused, n.ask(n.Node("n3"), n.token, "/v1/records?"+request.Query(), nil).Status == 403, prefix)
		_, err := n.stream.ListPage(n.t.Context(), client.ListOptions{Prefix: prefix})
		require.Equal(n.t, refused, err != nil, "%q: %v", prefix, err)
	}
}
