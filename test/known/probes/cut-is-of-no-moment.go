//go:build ignore

package main

import (
	"bytes"
	"encoding/json"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"
)

const chains, ttl = 12, 100000

var web = &http.Client{Timeout: 8 * time.Second, Transport: &http.Transport{MaxIdleConnsPerHost: 2 * chains}}

// A pair is two writes of one client. The second was sent after the first was acknowledged, and is logged before it.
type pair struct {
	firstKey, secondKey string
	firstAt, secondAt   int64
	firstSeq, secondSeq int64
	client              string
}

// It prints a time to restore, and the two ids.
func main() {
	var mu sync.Mutex
	var pairs []pair
	var writers sync.WaitGroup
	count, end := 0, time.Now().Add(time.Duration(must(strconv.Atoi(os.Args[1])))*time.Second)
	for chain := range chains {
		keys, nodes := keysOf(chain)
		writers.Go(func() {
			p := pair{client: fmt.Sprint("hub-", chain)}
			for i := 0; time.Now().Before(end); i++ {
				p.firstKey, p.firstAt, p.firstSeq = p.secondKey, p.secondAt, p.secondSeq
				p.secondKey, p.secondSeq = keys[i%len(keys)], time.Now().UnixMicro()
				p.secondAt = write(nodes[i%len(keys)], p.client, p.secondSeq, p.secondKey)
				mu.Lock()
				if count++; p.secondAt < p.firstAt {
					pairs = append(pairs, p)
				}
				mu.Unlock()
			}
		})
	}
	writers.Wait()

	// A cut that --follow completed is what a plain restore gives, had the cluster been lost just then.
	manifests := must(filepath.Glob(os.Getenv("T") + "/backups/*/follow/cuts/*Z-*"))
	var torn []string
	for _, path := range manifests {
		stamp, _, _ := strings.Cut(filepath.Base(path), "-")
		cut := must(time.Parse("20060102T150405.000000Z", stamp)).UnixMicro()
		if i := slices.IndexFunc(pairs, func(p pair) bool { return p.secondAt <= cut && cut < p.firstAt }); i >= 0 {
			torn = append(torn, pairs[i].line(cut))
		}
	}
	slices.SortFunc(pairs, func(a, b pair) int { return int((b.firstAt - b.secondAt) - (a.firstAt - a.secondAt)) })
	widest := int64(0)
	if len(pairs) > 0 {
		widest, torn = pairs[0].firstAt-pairs[0].secondAt, append(torn, pairs[0].line(pairs[0].secondAt))
	}
	fmt.Fprintf(os.Stderr, "%d of %d writes are logged before one that was acknowledged before they were sent, by up to %d µs; %d of %d saved cuts part such a pair\n",
		len(pairs), count, widest, max(len(torn)-1, 0), len(manifests))
	if len(torn) > 0 {
		fmt.Println(torn[0])
	}
}

func (p pair) line(at int64) string {
	return fmt.Sprintf("%s client=%s&seq=%d&key=%s client=%[2]s&seq=%[5]d&key=%[6]s",
		time.UnixMicro(at).UTC().Format(time.RFC3339Nano), p.client, p.firstSeq, p.firstKey, p.secondSeq, p.secondKey)
}

// keysOf returns a key on each node, and those nodes. The control run stays on one shard.
func keysOf(chain int) (keys, nodes []string) {
	for i := 0; i < 100 && len(keys) < len(addrs) && !(control && len(keys) == 1); i++ {
		key := fmt.Sprintf("account-%d-%d", chain, i)
		response := must(web.Get("http://" + addrs[0] + "/v1/route?key=" + key))
		var route struct{ Owner string }
		check(json.NewDecoder(response.Body).Decode(&route))
		response.Body.Close()
		if node := addrs[route.Owner[1]-'1']; !slices.Contains(nodes, node) {
			keys, nodes = append(keys, key), append(nodes, node)
		}
	}
	return keys, nodes
}

// write returns the shard's time of the write, which a deadline gives away.
func write(node, client string, seq int64, key string) int64 {
	body := fmt.Appendf(nil, `{"client":%q,"seq":%d,"key":%q,"ops":[{"add":{"field":"n","amount":1}},{"expire":{"ttlSeconds":%d}}]}`, client, seq, key, ttl)
	for range 100 {
		if response, err := web.Post("http://"+node+"/v1/write", "application/json", bytes.NewReader(body)); err == nil {
			var answer struct{ Results []struct{ ExpiresAt string } }
			err = json.NewDecoder(response.Body).Decode(&answer)
			if response.Body.Close(); err == nil && len(answer.Results) == 2 {
				return must(strconv.ParseInt(answer.Results[1].ExpiresAt, 10, 64)) - ttl*1e6
			}
		}
		time.Sleep(100 * time.Millisecond)
	}
	panic("a write was not applied")
}
