package test

import (
	"errors"
	"fmt"
	"net/http"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/parcelwise/waybill/internal/control/admin"
	"github.com/parcelwise/waybill/internal/control/backup/feed"
	"github.com/parcelwise/waybill/internal/verify/devcluster"
	"github.com/parcelwise/waybill/internal/verify/devcluster/devtest"
	"github.com/parcelwise/waybill/internal/verify/effort"
)

// rehearse runs a copy of the cluster at the same addresses, as on a network of its own, and then the real one again.
// PutIn stops a node, and gives it the copy's directory with its inodes, in a machine that has rebooted.
func rehearse(t *testing.T, rehearsal func(cluster)) (c cluster, putIn func(*devcluster.Node)) {
	c, putIn = rehearseAndStop(t, rehearsal)
	c.restart(c.Nodes()...)
	c.collect(c.Node("n1"), parcel)
	return c, putIn
}

// rehearseAndStop leaves the real nodes stopped, as they were when they were copied.
func rehearseAndStop(t *testing.T, rehearsal func(cluster)) (c cluster, putIn func(*devcluster.Node)) {
	effort.SkipUnlessThorough(t)
	c, memory := startWithMemory(t, devcluster.Config{Shards: 1, Window: shortWindow})
	c.collect(c.Node("n1"), parcel)
	c.destroy()
	for _, node := range c.Nodes() {
		require.NoError(t, errors.Join(os.Rename(node.Disk(), node.Dir+".real"), os.CopyFS(node.Dir, os.DirFS(node.Dir+".real")), os.RemoveAll(memory(node))))
	}
	c.restart(c.Nodes()...)
	rehearsal(c)
	c.destroy()
	for _, node := range c.Nodes() {
		require.NoError(t, errors.Join(os.Rename(node.Disk(), node.Dir+".copy"), os.Rename(node.Dir+".real", node.Dir), os.RemoveAll(memory(node))))
	}
	return c, func(node *devcluster.Node) {
		node.Kill()
		require.NoError(t, errors.Join(node.Wipe(), os.Rename(node.Dir+".copy", node.Dir), os.RemoveAll(memory(node))))
	}
}

func TestCopyThatRanAtTheSameAddressesLeavesTheMapAlone(t *testing.T) {
	var copied uint64
	c, putIn := rehearse(t, func(c cluster) {
		for i := range 12 {
			begin(t, nil, "shard", "move", "0", "--to", fmt.Sprintf("n%d,n%d,n3", 1+i%2, 2-i%2), c.addr()).succeeds()
		}
		copied = c.whereabouts().Revision
	})
	n1, n2, n3 := c.Node("n1"), c.Node("n2"), c.Node("n3")
	for _, node := range c.Nodes() {
		require.NoError(t, node.Stop())
	}
	putIn(n1)
	require.NoError(t, errors.Join(n1.Restart(), n2.Restart()))
	c.awaitLogged(n2, "this node takes no map from a peer")
	require.NoError(t, n3.Restart())
	c.awaitStatus("the disk of n1 has forked")
	var view admin.Whereabouts
	require.Eventually(t, func() bool { return getJSON(n2.URL()+admin.Prefix+"whereabouts", &view) }, patience, 50*time.Millisecond)
	require.Less(t, view.Revision, copied)
	n1.Kill()
	require.NoError(t, n1.Wipe())
	c.restart(n1)
	begin(t, nil, "shard", "move", "0", "--to", "n3,n2,n1", c.addr()).succeeds()
	require.Equal(t, "8000", c.record(n1, parcel).Counters["cod_cents"])
}

// That disk remembers a run of n1 that only its copy made, and no real node has a mark of it.
func TestDiskThatARehearsalAddedCondemnsNobody(t *testing.T) {
	c, putIn := rehearse(t, func(c cluster) {
		c.loseDisks(c.Nodes()[1:])
		begin(t, nil, "shard", "recover", "--accept-loss", "--old-machines-off", c.addr()).succeeds()
	})
	n1, n2, n3 := c.Node("n1"), c.Node("n2"), c.Node("n3")
	putIn(n2)
	require.NoError(t, n2.Restart())
	c.decide("rehearsal", n1, n3)
	// Nothing shows that a node is ignored, so they are given the time to meet.
	c.refusesReads(n2)
	require.Empty(t, setAsideIn(n1))
	c.collect(n3, parcel)
	require.Equal(t, "12000", c.record(n1, parcel).Counters["cod_cents"])
}

// The real n3 has not run since it was copied, so its copy passes every mark. They have rebooted, and wait for it.
func TestCopyOfAStoppedNodeCondemnsNobody(t *testing.T) {
	c, putIn := rehearseAndStop(t, func(c cluster) { c.collect(c.Node("n3"), parcel) })
	n1, n2, n3 := c.Node("n1"), c.Node("n2"), c.Node("n3")
	putIn(n3)
	require.NoError(t, errors.Join(n1.Restart(), n2.Restart(), n3.Restart()))
	// The nodes can't tell this from two disks that have gone back, with n3 as the last to hold a write.
	c.awaitStatus("n3 remembers more of a waiting disk")
	n3.Kill()
	require.Eventually(t, func() bool {
		c.verb(n1, "node", "do-without", "n1", "n2", "--accept-loss")
		return strings.Contains(c.verb(n1, "node", "do-without", "n3", "--accept-loss"), "Give --anyway only if")
	}, patience, 100*time.Millisecond)
	require.Eventually(t, func() bool {
		return strings.Contains(c.verb(n1, "node", "do-without", "n3", "--accept-loss", "--down"), "Give --anyway only if")
	}, patience, 100*time.Millisecond)
	begin(t, nil, "node", "do-without", "n1", "n2", "n3", "--accept-loss", "--anyway", "--addr", n1.Listen).succeeds()
	require.Equal(t, "4000", c.record(n1, parcel).Counters["cod_cents"])

	// They go on beside the copy. Nothing shows that its packets were ignored, so they are given the time to read some.
	require.NoError(t, n3.Restart())
	c.awaitAnswering(n1)
	devtest.Throughout(2*time.Second, func() { require.Empty(t, append(setAsideIn(n1), setAsideIn(n2)...)) })
	for _, node := range []*devcluster.Node{n1, n2} {
		require.Equal(t, "4000", c.record(node, parcel).Counters["cod_cents"])
	}

	n3.Kill()
	require.NoError(t, n3.Wipe())
	c.restart(n3)
	require.Empty(t, append(setAsideIn(n1), setAsideIn(n2)...))
}

// refusesReads waits until a node answers, and then wants a refusal for every read that is sent in the next 3 s, however late.
func (c cluster) refusesReads(node *devcluster.Node) {
	require.Eventually(c.t, func() bool { return getJSON(node.URL()+admin.Prefix+"whereabouts", new(admin.Whereabouts)) }, patience, 50*time.Millisecond)
	devtest.Throughout(3*time.Second, func() {
		answer := try(node, "/v1/record?key="+parcel, nil)
		require.Equal(c.t, http.StatusServiceUnavailable, answer.Status, "%s answered %+v", node.Name, answer)
	})
}

// decide waits until a rival map has stopped the nodes, sees that they say so and serve nothing, and gives them an operator's word.
func (c cluster) decide(word string, nodes ...*devcluster.Node) {
	for _, node := range nodes {
		require.Eventually(c.t, func() bool { return strings.Contains(readiness(node), "waybill catalog decide") }, patience, 50*time.Millisecond)
	}
	begin(c.t, nil, "shard", "recover", "--accept-loss", "--addr", nodes[0].Listen).fails("waybill catalog decide")
	for _, node := range nodes {
		refusal := try(node, "/v1/record?key="+parcel, nil)
		require.Equal(c.t, http.StatusServiceUnavailable, refusal.Status)
		require.Equal(c.t, "NOT_SERVING", refusal.Cause) // Clients then try other nodes.
		c.givesNoCopy(node)
	}
	var status admin.Status
	require.True(c.t, getJSON(nodes[0].URL()+admin.Prefix+"status", &status))
	require.Contains(c.t, status.Problems[0], "waybill catalog decide")
	begin(c.t, nil, "catalog", "decide", word, "--addr", nodes[0].Listen).succeeds()
}

// givesNoCopy asks a node for what a backup and an export ask for.
func (c cluster) givesNoCopy(node *devcluster.Node) {
	var view admin.Whereabouts
	require.Eventually(c.t, func() bool { return getJSON(node.URL()+admin.Prefix+"whereabouts", &view) }, patience, 50*time.Millisecond)
	for path, body := range map[string]any{feed.ImagePath: nil, feed.RecordsPath: nil, feed.LogPath: []feed.Cursor{{Next: 1}}} {
		require.Equal(c.t, http.StatusServiceUnavailable, try(node, admin.Prefix+path+"?shard=0&cluster="+view.Cluster, body).Status, path)
	}
}

// The real n3 has not run since it was copied, so its copy passes every mark.
func TestRehearsedDiskOverrulesNobody(t *testing.T) {
	effort.SkipUnlessThorough(t)
	c, memory := startWithMemory(t, devcluster.Config{Shards: 1, Window: shortWindow})
	sound, n3 := c.Nodes()[:2], c.Node("n3")
	c.collect(n3, parcel)
	require.NoError(t, n3.Stop())
	c.collect(sound[0], parcel)
	c.destroy()
	for _, node := range sound {
		require.NoError(t, errors.Join(os.Rename(node.Disk(), node.Dir+".real"), os.Rename(memory(node), memory(node)+".real")))
	}
	c.loseDisks(sound)
	begin(t, nil, "shard", "recover", "--accept-loss", "--old-machines-off", c.addr()).succeeds()

	for _, node := range sound {
		node.Kill()
	}
	for _, node := range sound {
		require.NoError(t, errors.Join(node.Wipe(), os.Rename(node.Dir+".real", node.Dir),
			os.RemoveAll(memory(node)), os.Rename(memory(node)+".real", memory(node)), node.Restart()))
	}
	c.decide("rehearsal", sound...)
	c.awaitLogged(sound[0], "this node has halted") // And not that the cluster is retired.
	// The rehearsal needed their addresses, and after so long a stop they wait for the real n3.
	require.Eventually(t, func() bool { return strings.Contains(readiness(sound[0]), "waits for n3") }, patience, 100*time.Millisecond)
	operator := &admin.Client{Addr: sound[0].URL()}
	_, err := operator.Status(t.Context())
	require.NoError(t, err)
	n3.Kill()
	_, err = operator.DoWithout(t.Context(), admin.DoWithoutRequest{Nodes: []string{"n3"}, Anyway: true})
	require.NoError(t, err, "what status has just seen is no reason to refuse")
	for _, node := range sound {
		require.Eventually(t, func() bool { return strings.Contains(readiness(node), "do-without n3") }, patience, 100*time.Millisecond)
	}
	begin(t, nil, "node", "do-without", "n3", "--accept-loss", "--anyway", "--addr", sound[0].Listen).succeeds()
	c.record(sound[0], parcel)
	require.NoError(t, n3.Restart())
	c.awaitAnswering(n3)
	c.collect(sound[0], parcel)
	require.Equal(t, "12000", c.record(sound[1], parcel).Counters["cod_cents"])
}
