package conformance

import (
	"context"
	"net/http"
	"os/exec"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/parcelwise/waybill/api"
	"github.com/parcelwise/waybill/internal/verify/devcluster"
)

// giveAllAddressesTo breaks the device's connections, and counts the requests that then reach the node.
func (r *rig) giveAllAddressesTo(node *devcluster.Node) *atomic.Int64 {
	proxy, requests := proxyTo(r.t, node), new(atomic.Int64)
	if slices.Contains(r.cluster.Nodes(), node) {
		proxy.Transport = r.network.web.Transport
	}
	given, cancel := context.WithCancel(r.t.Context())
	var serving sync.RWMutex
	r.network.change(func() {
		r.network.meddle = func(w http.ResponseWriter, request *http.Request) bool {
			requests.Add(1)
			serving.RLock()
			defer serving.RUnlock()
			proxy.ServeHTTP(w, request.WithContext(given))
			return true
		}
	})
	r.network.setOnline(true)
	if r.endGivenStreams != nil {
		r.endGivenStreams()
	}
	r.endGivenStreams = func() {
		cancel()
		serving.Lock()
		defer serving.Unlock()
	}
	return requests
}

// keepsAway gives all addresses to a node, and takes them back once a device that was to follow would have stopped asking.
// It returns the reply to the call that was begun meanwhile.
func (r *rig) keepsAway(node *devcluster.Node, begin func() (join func() reply)) reply {
	requests := r.giveAllAddressesTo(node)
	join := begin()
	require.Eventually(r.t, func() bool { return requests.Load() >= 9 }, patience/2, 10*time.Millisecond)
	r.network.change(func() { r.network.meddle = nil })
	return join()
}

func (r *rig) clusterOf(node *devcluster.Node) (id string) {
	require.Eventually(r.t, func() bool {
		if response, err := r.network.send(r.t.Context(), node.URL()+"/v1/time", "Bearer "+r.token, nil); err == nil {
			id = response.Header.Get(api.ClusterHeader)
			response.Body.Close()
		}
		return id != ""
	}, patience, 10*time.Millisecond)
	return id
}

// namedCluster tells new devices their cluster. The first hears only a stranger at its start, and the second only a restore.
func namedCluster(t *testing.T, r *rig) {
	named, other := object{"cluster": r.clusterOf(r.cluster.Nodes()[0])}, startOtherCluster(t)
	var d *driver
	requireApplied(t, r.keepsAway(other, func() func() reply {
		d = r.start(named)
		return d.begin("write", object{"key": parcel, "ops": collect("first")})
	}), collected(1)...)
	r.requireStored(parcel, "first")
	d.kill()

	r.restoreInto(other)
	r.giveAllAddressesTo(other)
	requireApplied(t, r.start(named).write(parcel, collect("moved")...), collected(2)...)
	r.requireStored(parcel, "first")
}

// rehearsedCluster gives all addresses to a restore that was declared a rehearsal.
func rehearsedCluster(t *testing.T, r *rig) {
	d, rehearsal := r.start(nil), startOtherCluster(t)
	r.restoreInto(rehearsal, "--rehearsal")
	requireApplied(t, d.write(parcel, collect("first")...), collected(1)...)
	got := r.keepsAway(rehearsal, func() func() reply { return d.begin("get", object{"key": parcel}) })
	require.Equal(t, "4000", got.Counters["cents"])
}

// restoredStranger starts a device, which is told the first cluster, on a restore. It follows a second that does not know of that one.
// It must not go on to the restore of an unrelated cluster.
func restoredStranger(t *testing.T, r *rig) {
	d, stranger, archive := r.start(nil), startOtherCluster(t), t.TempDir()
	requireApplied(t, d.write(parcel, collect("first")...), collected(1)...)
	d.kill()
	for _, command := range [][]string{
		{"backup", "--to", archive, "--addr", startOtherCluster(t).Listen},
		{"restore", "--from", archive, "--beside-old", "--addr", stranger.Listen},
	} {
		output, err := exec.Command(binary, command...).CombinedOutput()
		require.NoError(t, err, "%s", output)
	}
	var restored *devcluster.Node
	for i := range 2 {
		restored = startOtherCluster(t)
		r.restoreInto(restored)
		// This device has never seen a map that lists its addresses. If it had, Go's would also wait for the restored node's own to move.
		if r.giveAllAddressesTo(restored); i == 0 {
			d = r.start(object{"cluster": r.clusterOf(r.cluster.Nodes()[0])})
		}
		require.Equal(t, "4000", d.do("get", object{"key": parcel}).Counters["cents"])
		requireApplied(t, d.write(parcel, collect("moved")...), collected(2)...)
	}

	requests := r.giveAllAddressesTo(stranger)
	read := d.begin("get", object{"key": parcel})
	require.Eventually(t, func() bool { return requests.Load() >= 9 }, patience/2, 10*time.Millisecond)
	r.giveAllAddressesTo(restored)
	require.Equal(t, "8000", read().Counters["cents"])
}

// outboxRemembersItsCluster opens a file at a stranger's addresses, then at those of two restores that don't know of each other,
// and at last moves it to the stranger on purpose.
func outboxRemembersItsCluster(t *testing.T, r *rig) {
	settings, _ := withOutbox(t)
	var d *driver
	put := func() (join func() reply) {
		if d != nil {
			d.do("close", object{})
			d.kill()
		}
		d = r.start(settings)
		number := d.put(parcel, "scanned")
		return func() reply { return d.wait(number) }
	}
	requireApplied(t, put()(), collected(1)...)
	stranger := startOtherCluster(t)
	requireApplied(t, r.keepsAway(stranger, put), collected(2)...)

	for range 2 {
		restored := startOtherCluster(t)
		r.restoreInto(restored)
		r.giveAllAddressesTo(restored)
		requireApplied(t, put()(), collected(3)...)
	}

	r.giveAllAddressesTo(stranger)
	settings["cluster"] = r.clusterOf(stranger)
	requireApplied(t, put()(), collected(1)...)
	delete(settings, "cluster")
	requireApplied(t, put()(), collected(2)...)
	r.requireStored(parcel, "scanned", "scanned")
}

// outboxFindsASmallerRestore opens a file while one address leads to a restore. The device must keep to its cluster if that answers
// at another address, and to the restore if the others are dead. It must not go back to its first cluster at one address, or on to a stranger.
func outboxFindsASmallerRestore(t *testing.T, r *rig) {
	settings, _ := withOutbox(t)
	var d *driver
	var requests atomic.Int64
	// lead sends each address to its handler. One that has none is dead.
	lead := func(handlers ...http.Handler) {
		requests.Store(0)
		r.network.change(func() {
			r.network.meddle = func(w http.ResponseWriter, request *http.Request) bool {
				at := slices.Index(r.network.urls(), "https://"+request.Host)
				if at >= len(handlers) {
					panic(http.ErrAbortHandler)
				}
				requests.Add(1)
				handlers[at].ServeHTTP(w, request)
				return true
			}
		})
	}
	put := func(handlers ...http.Handler) (join func() reply) {
		if d != nil {
			d.do("close", object{})
			d.kill()
		}
		lead(handlers...)
		d = r.start(settings)
		number := d.put(parcel, "scanned")
		return func() reply { return d.wait(number) }
	}
	own, other := proxyTo(t, r.cluster.Nodes()[0]), startOtherCluster(t)
	own.Transport = r.network.web.Transport
	requireApplied(t, put(own, own, own)(), collected(1)...)
	r.restoreInto(other)
	restored := proxyTo(t, other)

	requireApplied(t, put(restored, own)(), collected(2)...)
	requireApplied(t, put(restored)(), collected(2)...)
	for i, wrong := range []http.Handler{own, proxyTo(t, startOtherCluster(t))} {
		join := put(wrong)
		require.Eventually(t, func() bool { return requests.Load() >= 3 }, patience, 10*time.Millisecond)
		lead(wrong, restored)
		requireApplied(t, join(), collected(3+i)...)
	}
	r.requireStored(parcel, "scanned", "scanned")
}

// outboxFindsASecondRestore first uses a file on a restore. It must follow a later restore of the same cluster, but not that cluster, an earlier restore or a rehearsal.
func outboxFindsASecondRestore(t *testing.T, r *rig) {
	settings, _ := withOutbox(t)
	var d *driver
	put := func() (join func() reply) {
		if d != nil {
			d.do("close", object{})
			d.kill()
		}
		d = r.start(settings)
		number := d.put(parcel, "scanned")
		return func() reply { return d.wait(number) }
	}
	givenUp, first, second, rehearsal := startOtherCluster(t), startOtherCluster(t), startOtherCluster(t), startOtherCluster(t)
	r.restoreInto(givenUp)
	r.restoreInto(first)
	r.restoreInto(second)
	r.restoreInto(rehearsal, "--rehearsal")
	r.giveAllAddressesTo(first)
	requireApplied(t, put()(), collected(1)...)

	for i, wrong := range []*devcluster.Node{rehearsal, r.cluster.Nodes()[0], givenUp} {
		requests := r.giveAllAddressesTo(wrong)
		join := put()
		require.Eventually(t, func() bool { return requests.Load() >= 9 }, patience/2, 10*time.Millisecond)
		r.giveAllAddressesTo(first)
		requireApplied(t, join(), collected(2+i)...)
	}

	r.giveAllAddressesTo(second)
	requireApplied(t, put()(), collected(1)...)
}

// outboxShunsAGivenUpRestore first uses a file on the original, and has it follow two restores. It must go back to an earlier one only if it is told to.
func outboxShunsAGivenUpRestore(t *testing.T, r *rig) {
	settings, _ := withOutbox(t)
	var d *driver
	put := func() (join func() reply) {
		if d != nil {
			d.do("close", object{})
			d.kill()
		}
		d = r.start(settings)
		number := d.put(parcel, "scanned")
		return func() reply { return d.wait(number) }
	}
	requireApplied(t, put()(), collected(1)...)
	unseen, givenUp, kept := startOtherCluster(t), startOtherCluster(t), startOtherCluster(t)
	for _, restored := range []*devcluster.Node{unseen, givenUp, kept} {
		r.restoreInto(restored)
	}
	for _, followed := range []*devcluster.Node{givenUp, kept} {
		r.giveAllAddressesTo(followed)
		requireApplied(t, put()(), collected(2)...)
	}

	for i, wrong := range []*devcluster.Node{givenUp, unseen} {
		requests := r.giveAllAddressesTo(wrong)
		join := put()
		require.Eventually(t, func() bool { return requests.Load() >= 15 }, 2*patience, 10*time.Millisecond)
		r.giveAllAddressesTo(kept)
		requireApplied(t, join(), collected(3+i)...)
	}

	r.giveAllAddressesTo(givenUp)
	settings["cluster"] = r.clusterOf(givenUp)
	requireApplied(t, put()(), collected(3)...)
}

// outboxesShareAClient opens a second file on an outbox's client. Neither a stranger's nor one from before a restore may take the first away from its cluster.
func outboxesShareAClient(t *testing.T, r *rig) {
	use := func(settings object) {
		d := r.start(settings)
		d.wait(d.put("other", "scanned"))
		d.do("close", object{})
		d.kill()
	}
	first, _ := withOutbox(t)
	idle, idlePath := withOutbox(t)
	strange, strangePath := withOutbox(t)
	use(first)
	use(idle)
	restored := startOtherCluster(t)
	r.restoreInto(restored)
	r.giveAllAddressesTo(startOtherCluster(t))
	use(strange)
	r.giveAllAddressesTo(restored)
	use(first)

	first["second_outbox"] = strangePath
	refused, opened := r.tryStart(first)
	require.Contains(t, opened.Error, "give each its own client")
	refused.kill()

	// One address leads to the cluster that was backed up.
	old, present := proxyTo(t, r.cluster.Nodes()[0]), proxyTo(t, restored)
	old.Transport = r.network.web.Transport
	r.network.change(func() {
		r.network.meddle = func(w http.ResponseWriter, request *http.Request) bool {
			if "https://"+request.Host == r.network.urls()[0] {
				old.ServeHTTP(w, request)
			} else {
				present.ServeHTTP(w, request)
			}
			return true
		}
	})
	first["second_outbox"] = idlePath
	d := r.start(first)
	requireApplied(t, d.wait(d.put("other", "scanned")), collected(4)...)
}
