package test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/parcelwise/waybill/internal/verify/devcluster"
	"github.com/parcelwise/waybill/internal/verify/effort"
)

// fromFastClock returns a write with the cluster's lineage, whose seq no fence by time will cover.
func (c cluster) fromFastClock(node *devcluster.Node) write {
	var told struct{ Lineage string }
	require.True(c.t, getJSON(node.URL()+"/v1/time", &told))
	return write{Client: "late", Seq: c.now(node) + uint64(time.Hour.Microseconds()), Lineage: told.Lineage, Key: parcel, Ops: []op{add(1)}}
}

// requireFenced wants a copy, a cancel and a look-up to be refused alike, and the client to go on at once under the new lineage.
func (c cluster) requireFenced(node *devcluster.Node, w write, cause string) {
	require.Equal(c.t, cause, c.write(node, w).Cause)
	w.Ops = nil
	require.Equal(c.t, cause, c.settle(node, "/v1/cancel", w).Cause)
	require.Equal(c.t, cause, c.settle(node, outcomePath(w)+"&lineage="+w.Lineage, nil).Cause)

	next := c.fromFastClock(node)
	require.NotEqual(c.t, w.Lineage, next.Lineage)
	next.Seq = c.now(node)
	require.Equal(c.t, "APPLIED", c.write(node, next).Outcome)
}

func TestRestoreFencesTheOldClustersIDsWhateverTheirClock(t *testing.T) {
	effort.SkipUnlessThorough(t)
	old, archive := start(t, devcluster.Config{Nodes: 1, Shards: 1, Window: shortWindow}), t.TempDir()
	begin(t, nil, "backup", "--to", archive, old.addr()).succeeds()
	late := old.fromFastClock(old.Node("n1"))
	old.destroy()
	fresh := old.another(devcluster.Config{Nodes: 1, Shards: 1, Window: shortWindow})
	begin(t, nil, "restore", "--from", archive, fresh.addr()).succeeds()
	fresh.requireFenced(fresh.Node("n1"), late, "NEVER_ARRIVED")
}

func TestRecoveryFencesEarlierIDsWhateverTheirClock(t *testing.T) {
	effort.SkipUnlessThorough(t)
	c := start(t, devcluster.Config{Shards: 1, Window: shortWindow})
	late := c.fromFastClock(c.Node("n1"))
	recoverFromN1(c)
	c.requireFenced(c.Node("n1"), late, "LOST")
}

func recoverFromN1(c cluster) {
	c.loseDisks(c.Nodes()[1:])
	begin(c.t, nil, "shard", "recover", "--accept-loss", "--old-machines-off", c.addr()).succeeds()
}

// They are a majority of the rehearsal's shard and of its catalog. The real cluster may have a recovery of its own.
func TestTwoRehearsedDisksServeNothing(t *testing.T) {
	t.Parallel()
	for name, meanwhile := range map[string]func(cluster){"as copied": func(cluster) {}, "recovered too": recoverFromN1} {
		t.Run(name, func(t *testing.T) {
			c, putIn := rehearseAndStop(t, recoverFromN1)
			n1, copies := c.Node("n1"), c.Nodes()[1:]
			c.restart(c.Nodes()...)
			meanwhile(c)
			copies[0].Kill() // So n1 has this write.
			c.collect(n1, parcel)
			copies[1].Kill()
			for _, node := range copies {
				putIn(node)
				require.NoError(t, node.Restart())
			}
			c.awaitLogged(n1, "this node stops serving")
			for _, node := range c.Nodes() {
				c.refusesReads(node)
			}

			c.decide("rehearsal", n1)
			recoverFromN1(c)
			require.Equal(t, "8000", c.record(n1, parcel).Counters["cod_cents"])
		})
	}
}
