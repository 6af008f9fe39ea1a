package client

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"net"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/parcelwise/waybill/api"
	"github.com/parcelwise/waybill/client/session"
)

// Without TLS, any of a new client's addresses may have been given to another cluster. So the client takes a cluster
// for its own only if that cluster lists all the addresses as its nodes', or if no other address names another.
// See journal/bugs/new-client-meets-a-stranger.md.

const (
	// canvassed is how many addresses are compared, at most.
	canvassed = 5
	// canvassTime is how much later than the first the others may answer.
	canvassTime = time.Second
	// anotherCluster stands for a name that a gateway hides, and is that of no cluster.
	anotherCluster = "another cluster"
)

// toCanvass returns the addresses to compare, which begin with first, or nil if there is no need. The caller holds the lock.
func (d *driver) toCanvass(first string) []string {
	cluster, others := d.session.Addrs()
	if cluster != "" || d.config.TLS != nil || len(others) < 2 {
		return nil
	}
	others = slices.DeleteFunc(others, func(addr string) bool { return addr == first })
	rand.Shuffle(len(others), func(i, j int) { others[i], others[j] = others[j], others[i] })
	return append([]string{first}, others[:min(len(others), canvassed-1)]...)
}

// canvass fails if the cluster that a dial has reached, which took so long, may be a stranger.
func (d *driver) canvass(ctx context.Context, first *session.Dial, took time.Duration) error {
	if len(first.Compared) == 0 || first.Listed || first.Cluster == "" {
		return nil
	}
	asking, cancel := context.WithTimeout(ctx, took+canvassTime)
	defer cancel()
	others := first.Compared[1:]
	names := make(chan string, len(others))
	for _, addr := range others {
		go func() {
			dial := &session.Dial{Addr: addr}
			if c, err := d.dialer.connectWith(asking, dial, d.dialer.presentToken(), func() {}); err == nil {
				c.Close()
				if dial.Cluster == "" {
					dial.Cluster = d.hiddenName(ctx, addr, first.Cluster)
				}
			}
			names <- dial.Cluster
		}()
	}
	votes, opposed := 1, false
	for range others {
		if name := <-names; name == first.Cluster {
			votes++
		} else if name != "" {
			opposed = true
			d.disputed.Store(true)
			cancel()
		}
	}
	// Once two clusters have answered, the silence of one of them is not enough.
	if opposed || d.disputed.Load() && 2*votes <= len(first.Compared) {
		return session.Obstacle{Err: fmt.Errorf("the addresses %v lead to more than one cluster", first.Compared)}
	}
	return ctx.Err()
}

// hiddenName is for an address whose gateway drops the cluster's name from answers. It returns the one that is meant, if
// the node there tells its time to a request that names it. An upgrade would not do, as no node refuses that for its name.
func (d *driver) hiddenName(ctx context.Context, addr, meant string) string {
	ctx, cancel := context.WithTimeout(ctx, 2*dialTimeout)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, "http://"+addr+"/v1/time", nil)
	if err != nil {
		return anotherCluster
	}
	request.Header.Set(api.ClusterHeader, meant)
	if token := d.dialer.presentToken(); token != "" {
		request.Header.Set("Authorization", "Bearer "+token)
	}
	transport := &http.Transport{
		DisableKeepAlives: true,
		DialContext:       func(context.Context, string, string) (net.Conn, error) { return d.config.Dialer(ctx, addr) },
	}
	response, err := transport.RoundTrip(request)
	if err != nil {
		return anotherCluster
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return anotherCluster
	}
	return meant
}

// aim names in a request for a page the cluster and the lineage that it is meant for. The result checks the response.
// A request for a page changes nothing, so it may go out before the cluster is known.
func (s *pageSource) aim(request *http.Request) (check func(context.Context, *http.Response) error) {
	d, asked := s.client.driver, &session.Dial{Addr: request.Host}
	began := time.Now()
	d.lock()
	cluster, _ := d.session.Addrs()
	asked.Named = d.session.Served()
	if cluster = cmp.Or(cluster, s.cluster); cluster == "" {
		asked.Compared = d.toCanvass(asked.Addr)
	}
	d.unlock()
	request.Header.Set(api.ClusterHeader, cluster)
	request.Header.Set(api.LineageHeader, asked.Named)
	request.Header.Set(api.AddressesHeader, strings.Join(asked.Compared, ","))

	return func(ctx context.Context, response *http.Response) error {
		asked.Cluster, asked.Listed = response.Header.Get(api.ClusterHeader), response.Header.Get(api.ListedHeader) != ""
		if err := d.canvass(ctx, asked, min(time.Since(began), dialTimeout)); err != nil {
			return err
		}
		now := d.lock()
		defer d.unlock()
		if asked.Compared != nil {
			s.cluster = asked.Cluster
		}
		d.session.ServedAside(now, asked.Named, response.Header.Get(api.LineageHeader))
		return nil
	}
}
