package test

import (
	"bytes"
	"encoding/json"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	basics "github.com/parcelwise/waybill/internal/base/cluster"
	"github.com/parcelwise/waybill/internal/control/catalog/sealed"
	"github.com/parcelwise/waybill/internal/verify/devcluster"
	"github.com/parcelwise/waybill/internal/verify/effort"
)

// mapOfFormat8 has every field that a map of format 8 may have. Never add one: a node of 1.3.0
// would drop the new field without a word when it next edited the map.
type mapOfFormat8 struct {
	ID, Revision, Shards, Replicas, Window, Founding, Generations, Answered, Retired, Seats, Pins, Series any

	KeepOutcomes   any `json:"keep_outcomes"`
	OwnerZones     any `json:"owner_zones"`
	KeepLog        any `json:"keep_log"`
	CopyRate       any `json:"copy_rate"`
	EraseWithin    any `json:"erase_within"`
	ReplicasBefore any `json:"replicas_before"`
	LastNode       any `json:"last_node"`
	LastCut        any `json:"last_cut"`

	Formats struct {
		Required any
		InUse    any `json:"in_use"`
	}
	Nodes []struct {
		ID, Name, Zone, Draining, Gone, Joining any

		ClientAddr   any `json:"client_addr"`
		PeerAddr     any `json:"peer_addr"`
		FoundingDisk any `json:"founding_disk"`
	}
	Placements []struct{ Nodes, Revision any }
	Recoveries []struct{ ID, Generation any }
	Restore    struct{ Source, Cut, Skip, First, Last, Fence, Revokes any }
	Charter    struct{ ID, Revision, Peers, Tickets, Earlier any }
	Stamps     []struct{ Revision, Series any }
}

// mapOfFormat9 is the same for format 9, and a node of 1.4.0.
type mapOfFormat9 struct {
	mapOfFormat8
	Predecessors struct {
		Clusters       any
		UnlistedBefore any `json:"unlisted_before"`
		HasOriginal    any `json:"has_original"`
	}
	Keepers struct {
		Revision, Changing any
		List, Next         []struct{ Node, Disk any }
	}
	Trust struct{ On, Announced any }
}

// requireNoNewFields checks the map that a stopped node has saved, if the map is of format 8 or 9.
// Every cluster of these tests ends with this check, so the story of each unfinalized one guards the rolling upgrade.
func requireNoNewFields(t *testing.T, node *devcluster.Node) {
	var text json.RawMessage
	var saved struct{ Formats basics.Formats }
	err := sealed.ReadJSON(mapPath(node), &text)
	if err != nil || json.Unmarshal(text, &saved) != nil {
		return // Some tests wipe or damage a disk.
	}
	fields, earlier := map[basics.Format]any{8: new(mapOfFormat8), 9: new(mapOfFormat9)}[saved.Formats.InUse]
	if !earlier {
		return
	}
	decoder := json.NewDecoder(bytes.NewReader(text))
	decoder.DisallowUnknownFields()
	require.NoError(t, decoder.Decode(fields), "the map of %s", node.Name)
}

func TestANewClusterHasTheNewestFormatAndAnOldOneWaitsToBeFinalized(t *testing.T) {
	start(t, devcluster.Config{Nodes: 1, Shards: 2}).awaitFormat(basics.NewestFormat)

	c := startProgram(t, binary, devcluster.Config{Nodes: 1, Shards: 2, Unfinalized: true})
	n1 := c.Node("n1")
	w, original := c.collect(n1, parcel)
	c.restart(n1)
	c.awaitFormat(basics.BaseFormat)
	require.FileExists(t, mapPath(n1))

	begin(t, nil, "upgrade", "finalize", c.addr()).succeeds()
	c.awaitFormat(basics.NewestFormat)
	c.requireOriginal(n1, w, original)
}

// In format 10 a recovery writes its time into the map, and a restore the recoveries that its backup has been through.
func TestARecoveryAndARestoreInFormat9AddNoFieldToTheMap(t *testing.T) {
	effort.SkipUnlessThorough(t)
	inFormat9 := []string{basics.FoundingSwitch + "=" + basics.Format9.Name()}
	c, dir := start(t, devcluster.Config{Shards: 2, Window: shortWindow, Env: inFormat9}), t.TempDir()
	c.awaitFormat(basics.Format9)
	c.collect(c.Node("n1"), parcel)
	c.loseDisks(c.Nodes()[1:])
	begin(t, nil, "shard", "recover", "--accept-loss", c.addr()).succeeds()
	begin(t, nil, "backup", "--to", dir, c.addr()).succeeds()

	restored := startProgram(t, binary, devcluster.Config{Nodes: 1, Shards: 2, Env: inFormat9})
	begin(t, nil, "restore", "--from", dir, restored.addr()).succeeds()
	for _, each := range []cluster{c, restored} {
		each.awaitFormat(basics.Format9)
		require.FileExists(t, mapPath(each.Node("n1"))) // It is checked when the cluster ends.
	}
}

func mapPath(node *devcluster.Node) string { return filepath.Join(node.Dir, "data", "catalog", "map") }
