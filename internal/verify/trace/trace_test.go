package trace_test

import (
	"io"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/parcelwise/waybill/api"
	"github.com/parcelwise/waybill/internal/verify/trace"
)

var header = trace.Header{Shards: 8, Window: time.Minute, ClockError: time.Millisecond}

func scan(seq uint64, event string) trace.Exchange {
	sent := time.UnixMicro(1_799_070_000_000_000)
	write := &api.WriteRequest{Client: "scanner-17", Seq: seq, Key: "parcel/1Z9", Ops: []*api.Op{
		{Op: &api.Op_Append{Append: &api.Append{Field: "history", Event: event}}},
	}}
	return trace.Exchange{
		Due: sent.Add(-time.Second), Sent: sent, Received: sent.Add(time.Millisecond),
		Node: "n1", BadLink: true, Attempts: 2, Status: 200,
		Request:  &api.Request{Request: &api.Request_Write{Write: write}},
		Response: (&api.Answer{Outcome: api.Outcome_APPLIED, Now: seq}).Response(),
	}
}

func readAll(path string) (lines []string, err error) {
	r, err := trace.Open(path)
	if err != nil {
		return nil, err
	}
	defer r.Close()
	lines = append(lines, r.Header.String())
	for {
		item, err := r.Next()
		switch {
		case err == io.EOF:
			return lines, nil
		case err != nil:
			return nil, err
		case item.Fault != nil:
			lines = append(lines, item.Fault.String())
		default:
			lines = append(lines, item.Exchange.String())
		}
	}
}

func TestBothFormsKeepEverything(t *testing.T) {
	dir, event := t.TempDir(), strings.Repeat("e", 100)
	w, err := trace.Create(dir, "a", header)
	require.NoError(t, err)
	fault := trace.Fault{Kind: "kill", Nodes: []string{"n1"}, Start: time.UnixMicro(1e15), End: time.UnixMicro(2e15)}
	w.Fault(fault)
	want := map[string]bool{header.String(): true, fault.String(): true}
	var group sync.WaitGroup
	for seq := range uint64(5000) {
		short := scan(seq, trace.Digest(event))
		want[short.String()] = true
		group.Go(func() { w.Record(scan(seq, event)) })
	}
	group.Wait()
	require.NoError(t, w.Close())

	lines, err := readAll(filepath.Join(dir, "a.trace"))
	require.NoError(t, err)
	got := map[string]bool{}
	for _, line := range lines {
		got[line] = true
	}
	require.Equal(t, want, got)

	text := filepath.Join(dir, "b.jsonl")
	require.NoError(t, os.WriteFile(text, []byte(strings.Join(lines, "\n")), 0o644))
	again, err := readAll(text)
	require.NoError(t, err)
	require.Equal(t, lines, again)
}

func TestCutFileIsRefused(t *testing.T) {
	dir := t.TempDir()
	w, err := trace.Create(dir, "a", header)
	require.NoError(t, err)
	w.Record(scan(1, "e"))
	require.NoError(t, w.Close())
	path := filepath.Join(dir, "a.trace")
	info, err := os.Stat(path)
	require.NoError(t, err)
	require.NoError(t, os.Truncate(path, info.Size()-1))
	_, err = readAll(path)
	require.Error(t, err)
}

func BenchmarkRecord(b *testing.B) {
	w, err := trace.Create(b.TempDir(), "a", header)
	require.NoError(b, err)
	x := scan(1, strings.Repeat("e", 100))
	b.RunParallel(func(pb *testing.PB) {
		for pb.Next() {
			w.Record(x)
		}
	})
	require.NoError(b, w.Close())
}
