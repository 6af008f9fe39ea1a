package test

import (
	"bytes"
	"crypto/rand"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/parcelwise/waybill/api"
	"github.com/parcelwise/waybill/client"
	basics "github.com/parcelwise/waybill/internal/base/cluster"
	"github.com/parcelwise/waybill/internal/verify/devcluster"
	"github.com/parcelwise/waybill/internal/verify/effort"
)

// filesWith returns every file under a folder that has one of some texts.
func filesWith(t *testing.T, dir string, texts ...string) (found []string) {
	err := filepath.WalkDir(dir, func(path string, file fs.DirEntry, err error) error {
		if err != nil || !file.Type().IsRegular() {
			return err
		}
		data, err := os.ReadFile(path)
		if slices.ContainsFunc(texts, func(text string) bool { return bytes.Contains(data, []byte(text)) }) {
			found = append(found, strings.TrimPrefix(path, dir))
		}
		return err
	})
	if os.IsNotExist(err) {
		return filesWith(t, dir, texts...) // A file was rewritten under our eyes, and its successor may have a text.
	}
	require.NoError(t, err)
	return found
}

func TestAnErasedRecordIsInNoFileAfterEraseWithin(t *testing.T) { eraseAndSearch(t, false) }

func TestAnErasedRecordIsInNoFileOfTheOldFormat(t *testing.T) { eraseAndSearch(t, true) }

// Nothing is written after the erasures, so only the passing of time can clear the logs and the outcomes.
func eraseAndSearch(t *testing.T, unfinalized bool) {
	effort.SkipUnlessThorough(t)
	const kept, eraseWithin = 15 * time.Second, 143 * time.Second
	c := start(t, devcluster.Config{
		Nodes: 3, Shards: 2, Window: kept, KeepOutcomes: kept, Unfinalized: unfinalized,
		Flags: []string{"--keep-log", kept.String(), "--erase-within", eraseWithin.String()},
	})
	all := filepath.Dir(c.Nodes()[0].Dir)
	hub, err := client.Dial(t.Context(), client.Config{Name: "hub", Addrs: c.Addresses()})
	require.NoError(t, err)
	defer hub.Close()
	apply := func(key string, ops ...client.Op) {
		_, err := hub.Write(t.Context(), key, ops...)
		require.NoError(t, err)
	}
	expired, deleted, address, note, stays := rand.Text(), rand.Text(), rand.Text(), rand.Text(), rand.Text()
	apply("parcel/stays", client.Append("history", stays))
	for _, key := range []string{expired, deleted} {
		apply(key, client.Set("address", address), client.Append("history", note))
	}
	// Each node has the address with the records, and with the outcomes.
	require.Eventually(t, func() bool {
		return len(slices.DeleteFunc(filesWith(t, all, address), func(path string) bool { return filepath.Ext(path) != ".table" })) >= 2*len(c.Nodes())
	}, patience, time.Second)

	if c.statusAt(c.Nodes()[0]).Format >= basics.Format9 {
		// A write that fails on a part keeps that part's state with its outcome, in a shard that never hears of the erasure.
		truck := "truck"
		for api.ShardOf(truck, 2) == api.ShardOf(deleted, 2) {
			truck += "k"
		}
		with := []client.Part{client.With(deleted, client.Move("address", "", "unknown"))}
		_, err := hub.WriteWith(t.Context(), truck, []client.Op{client.Add("bags", 1)}, with)
		var refused *client.RefusedError
		require.ErrorAs(t, err, &refused)
		require.Equal(t, address, refused.Current.GetState())
	}
	apply(expired, client.ExpireAfter(time.Second))
	apply(deleted, client.Delete("address"), client.Delete("history"))
	erased := time.Now()
	c.Nodes()[1].Kill()
	c.restart(c.Nodes()[1])
	for left := []string{""}; len(left) > 0; left = filesWith(t, all, expired, deleted, address, note) {
		require.Less(t, time.Since(erased), eraseWithin, "it is still in %v", left)
		time.Sleep(3 * time.Second)
	}
	t.Log("it was gone after", time.Since(erased))
	for _, node := range c.Nodes() {
		require.NotEmpty(t, filesWith(t, node.Dir, stays))
	}
}
