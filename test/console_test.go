package test

import (
	"fmt"
	"slices"
	"strconv"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/parcelwise/waybill/internal/auth/token"
	"github.com/parcelwise/waybill/internal/control/admin"
	"github.com/parcelwise/waybill/internal/verify/devcluster"
)

// mapColours counts the colours along the first row of the map, which holds all of a test's shards.
const mapColours = `(map => new Set(
	new Uint32Array(map.getContext("2d").getImageData(0, 15, map.width, 1).data.buffer)
		.filter((pixel, x, row) => pixel >>> 24 === 255 && pixel === row[x + 3] && pixel === row[x - 3])
).size)(document.getElementById("map"))`

func TestConsoleWhileNodesDie(t *testing.T) {
	chromium := findChromium(t)
	c := start(t, devcluster.Config{})
	n1, n2, n3 := c.Node("n1"), c.Node("n2"), c.Node("n3")
	b := openBrowser(t, chromium, n1.URL())
	b.see("#verdict", "Healthy")
	b.see("#zones", "zone-c")
	b.see("#catalog", "catalog on n")
	b.await(mapColours, "3")

	// The page is n1's, and must show what another node is sent.
	stop := c.keepRetrying(n2)
	b.await(`["writes", "duplicates", "p99"].every(id => parseFloat(document.getElementById(id).innerText) > 0)`, "true")

	n3.Kill()
	b.see("#verdict", "1 node down · every shard has an owner")
	b.see(`[data-name="n3"]`, "down")
	b.see("#catalog", "member down on n3")
	b.await(mapColours, "2")
	b.click(`#views [value="health"]`)
	b.see("#legend", "8 short of a replica")
	b.click(`#views [value="load"]`)
	b.see("#legend", "requests/s")
	stop()

	n2.Kill()
	b.see("#verdict", "8 shards without an owner")
	c.restart(n2, n3)
	b.see("#verdict", "Healthy")

	n1.Kill()
	b.see("#verdict", "No contact")
	b.see("#notice a", "n2")
	c.restart(n1)
	b.see("#verdict", "Healthy")
}

// keepRetrying sends each of a stream of writes twice.
func (c cluster) keepRetrying(node *devcluster.Node) (stop func()) {
	done := make(chan struct{})
	var writer sync.WaitGroup
	writer.Go(func() {
		for i := 0; ; i++ {
			w := write{Client: "scanner-17", Seq: try(node, "/v1/time", nil).Now, Key: strconv.Itoa(i % 50), Ops: []op{add(1)}}
			try(node, "/v1/write", w)
			try(node, "/v1/write", w)
			select {
			case <-done:
				return
			case <-time.After(20 * time.Millisecond):
			}
		}
	})
	stop = sync.OnceFunc(func() {
		close(done)
		writer.Wait()
	})
	c.t.Cleanup(stop)
	return stop
}

func TestConsoleShowsAMove(t *testing.T) {
	chromium := findChromium(t)
	c := start(t, devcluster.Config{Nodes: 4})
	b := openBrowser(t, chromium, c.Node("n2").URL())
	b.see("#verdict", "Healthy")

	operator := &admin.Client{Addr: c.Node("n2").URL()}
	shards, err := operator.Shards(t.Context())
	require.NoError(t, err)
	shard := slices.IndexFunc(shards, func(s admin.Shard) bool { return !slices.Contains(s.Replicas, "n4") })

	// A move to a node that is down lasts until it is back.
	c.Node("n4").Kill()
	moved := make(chan error, 1)
	go func() { moved <- operator.Move(t.Context(), shard, []string{"n2", "n3", "n4"}) }()
	b.see("#moves b", fmt.Sprint("shard ", shard))
	b.see("#moves", "n1 → n4")
	c.restart(c.Node("n4"))
	require.NoError(t, <-moved)
	b.await(`document.getElementById("moving").hidden`, "true")
}

func TestConsoleSettlesADisputeAboutHostileText(t *testing.T) {
	const (
		markup  = `"><img src=x onerror=alert(1)></td><script>alert(1)</script>`
		key     = "parcel/&key=other#?+%" + markup
		client  = "<b>scanner</b>"
		largest = "9223372036854775807"
	)
	chromium := findChromium(t)
	c := start(t, devcluster.Config{Nodes: 1})
	node := c.Node("n1")
	w := write{Client: client, Seq: c.now(node), Key: key, Ops: []op{
		{"add": {"field": "__proto__", "amount": largest}}, move("", markup), event(markup), event("paid \u202e04$\n2 paid"),
	}}
	require.Equal(t, "APPLIED", c.write(node, w).Outcome)
	for i := range 100 {
		later := write{Client: client, Seq: w.Seq + 1 + uint64(i), Key: key, Ops: []op{event(fmt.Sprint("scan ", i))}}
		require.Equal(t, "APPLIED", c.write(node, later).Outcome)
	}

	b := openBrowser(t, chromium, node.URL())
	b.submit("#dispute", map[string]string{"key": "parcel/none"})
	b.see("#findings", "never written")

	b.submit("#dispute", map[string]string{"key": key, "client": client, "seq": fmt.Sprint(w.Seq)})
	b.see("#outcome", "APPLIED total "+largest)
	b.see("#findings", "__proto__\tcounter\t"+largest)
	b.see("#findings", fmt.Sprintf("%s\t%d\t%s", client, w.Seq, markup))
	b.see("#findings", `paid \u{202e}04$\u{a}2 paid`)
	b.await(`document.querySelector("#findings :is(img, script, b)") === null`, "true")
	b.click("#findings button")
	b.see("#findings", "scan 99")

	b.submit("#dispute", map[string]string{"client": "nobody"})
	b.see("#outcome", "UNKNOWN")

	deletion := write{Client: "spaced ", Seq: c.now(node), Key: key, Ops: []op{{"delete": {"field": "__proto__"}}}}
	try(node, "/v1/write", deletion) // Its result is no string, which a reply can't hold.
	b.submit("#dispute", map[string]string{"client": deletion.Client, "seq": fmt.Sprint(deletion.Seq)})
	b.see("#outcome", "APPLIED existed true")

	node.Kill()
	b.submit("#dispute", map[string]string{"client": "", "seq": ""})
	b.see("#findings", "The record could not be read")
}

func TestConsoleAsksForAToken(t *testing.T) {
	chromium := findChromium(t)
	c := startSecured(t)
	node := c.Node("n1")
	w := collection("scanner-17", "parcel/1Z9")
	require.Equal(t, "APPLIED", c.ask(node, c.issue("scanner-17", token.Write), "/v1/write", w).Outcome)
	id := map[string]string{"key": w.Key, "client": w.Client, "seq": fmt.Sprint(w.Seq)}

	b := openBrowser(t, chromium, node.URL())
	b.see("#verdict", "Signed out")
	b.submit("#sign-in", map[string]string{"token": c.sign(c.foreignKeys(), issued("operator", token.Admin, 0))})
	b.see("#refusal", "token")

	b.submit("#sign-in", map[string]string{"token": c.issue("scanner-17", token.Write)})
	b.see("#verdict", "Look-ups only")
	b.submit("#dispute", id)
	b.see("#outcome", "APPLIED total 4000")
	b.click("#sign-out")
	b.see("#verdict", "Signed out")

	b.submit("#sign-in", map[string]string{"token": c.issue("operator", token.Admin)})
	b.see("#verdict", "Healthy")
	b.submit("#dispute", id)
	b.see("#outcome", "APPLIED total 4000")
	b.see("#findings", "4000")

	c.revoke(node, "operator")
	b.see("#refusal", "revoked")
	b.await(`document.body.innerText.includes("4000") || document.body.innerText.includes("zone-a")`, "false")
}
