package test

import (
	"fmt"
	"os/exec"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/parcelwise/waybill/client"
	"github.com/parcelwise/waybill/internal/verify/devcluster"
	"github.com/parcelwise/waybill/internal/verify/devcluster/devtest"
	"github.com/parcelwise/waybill/internal/verify/effort"
)

func TestAFileInAnotherOrderIsTheSameImport(t *testing.T) {
	c := start(t, devcluster.Config{Nodes: 1, Shards: 2})
	first := fileWith(t, "key,cents,uses\na,500,1\nb,600,1\nc,700,1\nd,800,1\n")
	require.Contains(t, begin(t, nil, "import", first, c.addr()).succeeds(), "created 4 records")
	_, err := c.library("till").Write(t.Context(), "b", client.Delete("cents"), client.Delete("uses"))
	require.NoError(t, err)

	sorted := fileWith(t, "uses,key,cents\n1,d,800\n1,c,700\n1,b,600\n1,a,500\n")
	require.Contains(t, begin(t, nil, "import", sorted, c.addr()).succeeds(), "created 4 records, 4 of them in an earlier run")
	require.Len(t, exportedLines(t, c.addr()), 3)
}

func TestALaterCutWithTheSameRecordsIsTheSameImport(t *testing.T) {
	config := devcluster.Config{Nodes: 1, Shards: 2}
	old, archive := start(t, config), t.TempDir()
	c := old.another(config)
	begin(t, nil, "import", fileWith(t, "key,cents\na,500\nb,600\n"), old.addr()).succeeds()
	importCut := func() string {
		begin(t, nil, "backup", "--to", archive, old.addr()).succeeds()
		return begin(t, nil, "import", fileWith(t, exportedText(t, "--from", archive)), c.addr()).succeeds()
	}
	importCut()
	_, err := c.library("till").Write(t.Context(), "b", client.Delete("cents"))
	require.NoError(t, err)
	require.Contains(t, importCut(), "2 of them in an earlier run")
	require.Len(t, exportedLines(t, c.addr()), 1)
}

func TestAnImportThatTheLastReleaseBeganFinishesOnce(t *testing.T) {
	effort.SkipUnlessThorough(t)
	const count = 200_000
	old, c := buildCommit(t, devtest.Release140), start(t, devcluster.Config{Nodes: 1, Shards: 16})
	rows := []string{"key,cents\n"}
	for i := range count {
		rows = append(rows, fmt.Sprintf("voucher/%d,500\n", count-i))
	}
	file := fileWith(t, rows...)
	begun := exec.CommandContext(t.Context(), old, "import", file, c.addr())
	require.NoError(t, begun.Start())
	spent := fmt.Sprint("voucher/", count)
	require.Eventually(t, func() bool { return len(exportedLines(t, c.addr(), "--prefix", spent)) > 0 }, patience, time.Millisecond)
	_ = begun.Process.Kill() // It may have finished.
	_ = begun.Wait()
	_, err := c.library("till").Write(t.Context(), spent, client.Delete("cents"))
	require.NoError(t, err)

	said := begin(t, nil, "import", file, c.addr()).succeeds()
	require.Contains(t, said, fmt.Sprintf("created %d records, ", count))
	require.NotContains(t, said, "left out")
	require.Len(t, exportedLines(t, c.addr()), count-1)

	// That release dropped the spaces before an event, and so gave this file another name.
	spaced := []string{"import", fileWith(t, "key,cents,scans\nspent,500,\nkept,500,  indented\n"), "--histories=scans", c.addr()}
	require.NoError(t, exec.CommandContext(t.Context(), old, spaced...).Run())
	_, err = c.library("till").Write(t.Context(), "spent", client.Delete("cents"))
	require.NoError(t, err)
	begin(t, nil, spaced...).succeeds()
	require.Empty(t, exportedLines(t, c.addr(), "--prefix=spent"))
}

func TestAnUnfinishedHistoryMovesToAnotherClusterAndIsFinishedThere(t *testing.T) {
	const events = 20_000
	old, dir := start(t, devcluster.Config{Nodes: 1, Shards: 1}), t.TempDir()
	// The second history is not even begun when the import stops.
	line := strings.Replace(parcelLine("long", events), `"events":{`, `"events":{"notes":{"events":[{"event":"checked"}]},`, 1)
	old.importPartly([]string{line}, 5)
	length, _ := strconv.Atoi(old.record(old.Node("n1"), "long").Histories["history"])
	require.True(t, 2 < length && length < 2+events, "the length is %d", length)
	begin(t, nil, "backup", "--to", dir, old.addr()).succeeds()

	for _, export := range []string{exportedText(t, "--from", dir), exportedText(t, old.addr())} {
		fresh := old.another(devcluster.Config{Nodes: 1, Shards: 3})
		require.Contains(t, begin(t, nil, "import", fileWith(t, export), fresh.addr()).succeeds(), `has not finished the history "notes" of "long"`)
		_, err := fresh.library("scanner").Write(t.Context(), "long", client.Append("history", "too early"))
		require.ErrorContains(t, err, "is not finished")

		begin(t, nil, "import", fileWith(t, line), fresh.addr()).succeeds()
		require.Equal(t, map[string]string{"history": fmt.Sprint(2 + events), "notes": "1"}, fresh.record(fresh.Node("n1"), "long").Histories)
		whole := exportedText(t, fresh.addr())
		require.Equal(t, events+1, strings.Count(whole, `"position"`))
		require.NotContains(t, whole, "unfinished")
	}
}

func TestAnImportCountsTheFollowUpsThatAreRefused(t *testing.T) {
	c := start(t, devcluster.Config{Nodes: 1, Shards: 2})
	file := fileWith(t, `{"cut":{"time":"1700000000000000"}}
{"key":"a","states":{"n":"text"}}
{"refused":{"position":"1"}}
{"queued":{"client":"c","seq":"1700000000000000","followUp":{"key":"a","ops":[{"add":{"field":"n","amount":"2"}}]}}}
{"end":{"lines":"3"}}
`)
	for i, flags := range [][]string{{"--dry-run"}, nil} {
		require.Contains(t, begin(t, nil, slices.Concat([]string{"import", file, c.addr()}, flags)...).succeeds(), "2 follow-ups are refused")
		require.Len(t, exportedLines(t, c.addr()), i)
	}
}
