package test

import (
	"bytes"
	"crypto/rand"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/klauspost/compress/zstd"
	"github.com/stretchr/testify/require"

	"github.com/parcelwise/waybill/api"
	"github.com/parcelwise/waybill/client"
	"github.com/parcelwise/waybill/internal/control/backup/archive"
	"github.com/parcelwise/waybill/internal/control/backup/bucket"
	"github.com/parcelwise/waybill/internal/verify/devcluster"
	"github.com/parcelwise/waybill/internal/verify/effort"
)

// latestImages returns all their bytes.
func latestImages(t *testing.T, dir string) (all []byte) {
	from, err := bucket.Open(dir)
	require.NoError(t, err)
	series, err := archive.AllSeries(t.Context(), from, func(string) {})
	require.NoError(t, err)
	plan, err := archive.Choose(t.Context(), series, 0)
	require.NoError(t, err)
	for _, name := range plan.Parts() {
		part, err := plan.Series.Get(t.Context(), name)
		require.NoError(t, err)
		all = append(all, part...)
	}
	return all
}

func TestABackupJustAfterAnErasureLacksTheRecord(t *testing.T) {
	c, key, text := start(t, devcluster.Config{Nodes: 1, Shards: 2}), rand.Text(), rand.Text()
	hub := c.library("hub")
	// Each round takes far less than the time between two checkpoints, and the second finds the record in the store's files.
	for round, op := range []client.Op{client.Append("history", text), client.Delete("history")} {
		_, err := hub.Write(t.Context(), key, op)
		require.NoError(t, err)
		dir := t.TempDir()
		begin(t, nil, "backup", "--to", dir, c.addr()).succeeds()
		images := latestImages(t, dir)
		require.Equal(t, round == 0, bytes.Contains(images, []byte(key)))
		require.Equal(t, round == 0, bytes.Contains(images, []byte(text)))
	}
}

func TestABackupJustAfterAnErasureLacksTheFollowUpThatBroughtTheEvent(t *testing.T) {
	c, key := start(t, devcluster.Config{Nodes: 1, Shards: 2}), rand.Text()
	n1 := c.Node("n1")
	// The first delivery is swept at once, and the second only five seconds after that.
	for range 2 {
		text, dir := rand.Text(), t.TempDir()
		w := write{Client: "scanner", Seq: c.now(n1), Key: parcel, Ops: []op{event("out")}, Then: []followUp{{Key: key, Ops: []op{event(text)}}}}
		require.Equal(t, "APPLIED", c.write(n1, w).Outcome)
		require.Eventually(t, func() bool { return try(n1, "/v1/record?key="+key, nil).Status == http.StatusOK }, patience, 10*time.Millisecond)
		_, err := c.library("hub").Write(t.Context(), key, client.Delete("history"))
		require.NoError(t, err)
		begin(t, nil, "backup", "--to", dir, c.addr()).succeeds()
		require.False(t, bytes.Contains(latestImages(t, dir), []byte(text)))
	}
}

func TestNewImagesLackAnErasedRecordsTextAndKeepItsOutcomes(t *testing.T) {
	old := start(t, devcluster.Config{Nodes: 1, Shards: 2, Window: 15 * time.Second})
	dial := func(c cluster) *client.Client {
		hub, err := client.Dial(t.Context(), client.Config{Name: "hub", Addrs: c.Addresses()})
		require.NoError(t, err)
		t.Cleanup(func() { hub.Close() })
		return hub
	}
	hub := dial(old)
	apply := func(key string, ops ...client.Op) client.Receipt {
		receipt, err := hub.Write(t.Context(), key, ops...)
		require.NoError(t, err)
		return receipt
	}
	texts := []string{rand.Text(), rand.Text(), rand.Text()}
	erased := []client.Receipt{
		apply("deleted", client.Set("note", texts[0]), client.Add("cents", 7), client.Delete("cents")),
		apply("written again", client.Set("note", texts[1])),
		apply("expired", client.Set("note", texts[2]), client.ExpireAfter(time.Second)),
	}
	refused, err := hub.Write(t.Context(), "deleted", client.Move("note", "a", "b"))
	require.ErrorContains(t, err, texts[0])
	apply("written again", client.Delete("note"))
	whole := []client.Receipt{apply("deleted", client.Delete("note")), apply("lives", client.Set("note", "first")), apply("lives", client.Set("note", "second"))}
	apply("written again", client.Set("note", "anew"))

	var dir string
	for began := time.Now(); ; time.Sleep(2 * time.Second) {
		dir = t.TempDir()
		begin(t, nil, "backup", "--to", dir, old.addr()).succeeds()
		images := latestImages(t, dir)
		if !slices.ContainsFunc(texts, func(text string) bool { return bytes.Contains(images, []byte(text)) }) {
			break
		}
		require.Less(t, time.Since(began), patience, "each new image has the text")
	}

	fresh := old.another(devcluster.Config{Nodes: 1, Shards: 2})
	begin(t, nil, "restore", "--from", dir, fresh.addr()).succeeds()
	require.Equal(t, old.export(), fresh.export())
	hub = dial(fresh)
	for i, original := range slices.Concat(erased, whole) {
		found, err := hub.Outcome(t.Context(), original.ID)
		require.NoError(t, err)
		if i < len(erased) {
			original.Results[0] = new(api.Result)
		}
		require.True(t, slices.EqualFunc(original.Results, found.Results, (*api.Result).EqualVT), "%v: %v", original, found)
	}
	_, err = hub.Outcome(t.Context(), refused.ID)
	require.ErrorIs(t, err, client.ErrNotApplied)
	require.ErrorContains(t, err, "since been erased")
}

// The part's record is in another shard than the outcome, so the outcome's shard never hears of its erasure.
func TestNewImagesLackTheStateThatFailedAPart(t *testing.T) {
	effort.SkipUnlessThorough(t)
	config := devcluster.Config{Nodes: 1, Shards: 2, Window: 15 * time.Second}
	old, text, bag := start(t, config), rand.Text(), "bag"
	for api.ShardOf(bag, 2) == api.ShardOf("truck", 2) {
		bag += "g"
	}
	hub := old.library("hub")
	_, err := hub.Write(t.Context(), bag, client.Set("state", text))
	require.NoError(t, err)
	w := loadBag("truck", bag)
	receipt, _ := hub.WriteWith(t.Context(), w.Key, w.Ops, w.With)
	_, err = hub.Write(t.Context(), bag, client.Delete("state"))
	require.NoError(t, err)

	var dir string
	for began := time.Now(); ; time.Sleep(2 * time.Second) {
		dir = t.TempDir()
		begin(t, nil, "backup", "--to", dir, old.addr()).succeeds()
		if !bytes.Contains(latestImages(t, dir), []byte(text)) {
			break
		}
		require.Less(t, time.Since(began), patience, "each new image has the text")
	}
	fresh := old.another(config)
	begin(t, nil, "restore", "--from", dir, fresh.addr()).succeeds()
	for library, want := range map[*client.Client]string{hub: text, fresh.library("hub"): ""} {
		_, err = library.Outcome(t.Context(), receipt.ID)
		var refused *client.RefusedError
		require.ErrorAs(t, err, &refused)
		require.Equal(t, new(uint32(1)), refused.FailedOp)
		require.Equal(t, want, refused.Current.GetState())
	}
}

func TestAnErasedRecordsTextLeavesTheFolderOfABackupThatFollows(t *testing.T) {
	c, dir, text := start(t, devcluster.Config{Nodes: 1, Shards: 2, Window: 15 * time.Second}), t.TempDir(), rand.Text()
	unpacker, err := zstd.NewReader(nil)
	require.NoError(t, err)
	defer unpacker.Close()
	has := func(text string) bool {
		objects, err := filepath.Glob(filepath.Join(dir, "*", "follow", "data", "*"))
		require.NoError(t, err)
		return slices.ContainsFunc(objects, func(path string) bool {
			// One may be dropped meanwhile, or be half written.
			packed, _ := os.ReadFile(path)
			object, _ := unpacker.DecodeAll(packed, nil)
			return bytes.Contains(object, []byte(text))
		})
	}
	await := func(what string, done func() bool) {
		for began := time.Now(); !done(); time.Sleep(time.Second) {
			require.Less(t, time.Since(began), 2*patience, what)
		}
	}
	begin(t, nil, "set", "parcel", "note", text, c.addr()).succeeds()
	follower := begin(t, nil, "backup", "--follow", "--to", dir, "--keep", "2s", "--images-every", "2s", "--interval", "500ms", c.addr())
	await("the text is not backed up", func() bool { return has(text) })
	begin(t, nil, "delete", "parcel", "note", c.addr()).succeeds()
	await("the text stays", func() bool { return !has(text) })
	follower.kill()
	images := latestImages(t, dir)
	require.NotEmpty(t, images)
	require.NotContains(t, string(images), text)
}
