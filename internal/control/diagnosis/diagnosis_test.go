package diagnosis

import (
	"encoding/json"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/parcelwise/waybill/internal/base/cluster"
	"github.com/parcelwise/waybill/internal/engine/observe"
)

const ms = time.Millisecond

func mapOf(nodes int) *cluster.Map {
	m := new(cluster.Map)
	for i := 1; i <= nodes; i++ {
		m.Nodes = append(m.Nodes, cluster.Node{ID: cluster.NodeID(i), Name: fmt.Sprint("n", i)})
	}
	return m
}

func always(wait time.Duration) observe.Wait { return observe.Wait{wait, wait, wait} }

// mixedLoad has one hub send a twentieth of it to one key, under many tags.
func mixedLoad(node cluster.NodeID) (seen observe.Seen) {
	for i := range 2560 {
		sample := observe.Sample{Keys: []string{fmt.Sprint("parcel/", node, "-", i)}, Client: fmt.Sprint("scanner-", node, "-", i), Rate: float64(node)}
		if i%20 == 0 {
			sample.Keys[0], sample.Client = "depot/7", fmt.Sprint("hub/", i)
		}
		seen.Samples = append(seen.Samples, sample)
	}
	return seen
}

func TestOnlyWhatStandsOutIsNamed(t *testing.T) {
	m := mapOf(3)
	d := Of(m, map[cluster.NodeID]Findings{1: Find(m, m.Nodes[0], mixedLoad(1), nil), 3: Find(m, m.Nodes[2], mixedLoad(3), nil)})
	hub := Source{Name: "hub/*", Rate: 512, Samples: 256}
	require.Equal(t, []Source{hub}, d.Clients)
	require.Equal(t, []Source{{Name: "depot/7", Rate: 512, Samples: 256, Clients: []Source{hub}}}, d.Keys)
	require.Equal(t, 10240.0, d.Rate)
	require.Equal(t, []string{"n2"}, d.Silent)
}

func TestBlame(t *testing.T) {
	type trips = map[cluster.NodeID]observe.Wait
	long := always(200 * ms)
	for name, c := range map[string]struct {
		n1, n2 observe.Waits
		want   []string
	}{
		"calm":           {n1: observe.Waits{Rounds: always(3 * ms), Queue: always(6 * ms), Sync: always(9 * ms), Trips: trips{2: always(9 * ms)}}},
		"a slow sync":    {n2: observe.Waits{Sync: long}, want: []string{"sync[n2]"}},
		"some cold keys": {n1: observe.Waits{Read: observe.Wait{observe.P99: 60 * ms}}, want: []string{"cold read[n1]"}},
		"stalls one way": {n2: observe.Waits{Trips: trips{1: {ms, ms, 200 * ms}}}, want: []string{"link[n1 n2]"}},
		"a silent peer":  {n1: observe.Waits{Trips: trips{3: long}}},
		"a disk and its queue": {
			n1:   observe.Waits{Sync: long, Queue: observe.Wait{observe.P99: 2 * time.Second}},
			want: []string{"sync[n1]", "queue[n1]"},
		},
		"a starved node sees everything late": {
			n1:   observe.Waits{Rounds: always(100 * ms), Queue: long, Read: long, Sync: long, Trips: trips{2: long}},
			n2:   observe.Waits{Trips: trips{1: long}},
			want: []string{"queue[n1]"},
		},
	} {
		var slow []string
		for _, p := range Of(mapOf(3), map[cluster.NodeID]Findings{1: {Waits: c.n1}, 2: {Waits: c.n2}}).Places {
			if p.Slow {
				slow = append(slow, fmt.Sprintf("%s%v", p.Kind, p.Nodes))
			}
		}
		require.Equal(t, c.want, slow, name)
	}
}

func TestManyDistantLinksHideNothing(t *testing.T) {
	m, all := mapOf(120), map[cluster.NodeID]Findings{}
	for _, node := range m.Nodes {
		waits := observe.Waits{Trips: map[cluster.NodeID]observe.Wait{}}
		for _, peer := range m.Nodes {
			waits.Trips[peer.ID] = always(70 * ms)
		}
		if node.ID == 99 {
			waits.Sync, waits.Trips[57] = always(30*ms), always(300*ms)
		}
		all[node.ID] = Find(m, node, observe.Seen{Waits: waits}, nil)
	}
	d := Of(m, all)
	require.Len(t, d.Places, mostSlow+3)
	require.Equal(t, []string{"n57", "n99"}, d.Places[0].Nodes)
	require.True(t, d.Places[mostSlow].Kind == Sync && d.Places[mostSlow].Slow)
	require.Positive(t, d.MoreSlow)
}

func TestDistanceIsNoFault(t *testing.T) {
	type links = map[string]time.Duration
	regions := links{"ab": 70 * ms, "ac": 140 * ms, "bc": 240 * ms}
	for name, c := range map[string]struct {
		// Trips take those of their zones, and those of their nodes: from the start, and of late.
		zones, ever, lately links
		want                []string
	}{
		"three regions":             {zones: regions, lately: links{"n1n2": 15 * ms}, want: []string{"distant[n2 n3]"}},
		"one far zone":              {zones: links{"ac": 70 * ms, "bc": 70 * ms}, want: []string{"distant[n1 n3]"}},
		"a far link that got worse": {zones: regions, lately: links{"n1n2": 40 * ms}, want: []string{"slow[n1 n2]"}},
		"a far link that was bad":   {zones: regions, ever: links{"n1n2": 40 * ms}, want: []string{"slow[n1 n2]"}},
		"a link within a region":    {zones: regions, ever: links{"n1n4": 30 * ms}, want: []string{"slow[n1 n4]"}},
		"near zones, a bad route":   {zones: links{"ab": 70 * ms}, want: []string{"slow[n1 n2]", "slow[n1 n5]"}},
	} {
		m, all := mapOf(18), map[cluster.NodeID]Findings{}
		for i := range m.Nodes {
			m.Nodes[i].Zone = string(rune('a' + i%3))
		}
		pair := func(a, b string) string { return min(a, b) + max(a, b) }
		for _, node := range m.Nodes {
			var o observe.Observer
			for now := time.Second; now < 30*time.Second; now += time.Second {
				o.Begin(observe.Round{Now: now})
				for _, peer := range m.Nodes {
					trip := ms + c.zones[pair(node.Zone, peer.Zone)] + c.ever[pair(node.Name, peer.Name)]
					if now > 5*time.Second {
						trip += c.lately[pair(node.Name, peer.Name)]
					}
					o.Trip(peer.ID, trip)
				}
			}
			all[node.ID] = Find(m, node, o.Seen(), nil)
		}
		var named []string
		for _, p := range Of(m, all).Places[:2] {
			if p.Slow {
				named = append(named, fmt.Sprintf("slow%v", p.Nodes))
			} else if p.Distant {
				named = append(named, fmt.Sprintf("distant%v", p.Nodes))
			}
		}
		require.Equal(t, c.want, named, name)
	}
}

func TestForecast(t *testing.T) {
	const gb = 1e9
	after := func(span time.Duration, free func(at time.Duration) float64) Disk {
		var trend Trend
		for at := time.Duration(0); at <= span; at += TrendInterval {
			trend.Note(at, 1000*gb, uint64(free(at)*gb))
		}
		return trend.Disk()
	}
	// Each merge takes 5 GB over 20 minutes, and gives them back.
	merges := func(at time.Duration) float64 { return 600 - (at%(20*time.Minute)).Minutes()/4 }
	growth := func(at time.Duration) float64 { return merges(at) - 10*at.Hours() }
	flood := func(at time.Duration) float64 { return 600 - 20*max(at-9*time.Hour, 0).Minutes() }

	require.Zero(t, after(30*time.Second, growth).Over)
	require.Zero(t, after(10*time.Hour-time.Minute, merges).FullIn)
	steady := after(10*time.Hour, growth)
	require.InEpsilon(t, 50*3600, steady.FullIn, 0.05)
	require.False(t, steady.Urgent)
	sudden := after(9*time.Hour+5*time.Minute, flood)
	require.InEpsilon(t, 25*60, sudden.FullIn, 0.05)
	require.True(t, sudden.Urgent)
}

// BenchmarkFind is what one look costs each node, outside its rounds.
func BenchmarkFind(b *testing.B) {
	seen := mixedLoad(1)
	for b.Loop() {
		_, err := json.Marshal(Find(mapOf(1), cluster.Node{}, seen, nil))
		require.NoError(b, err)
	}
}
