package audit_test

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/parcelwise/waybill/api"
	"github.com/parcelwise/waybill/internal/verify/audit"
	"github.com/parcelwise/waybill/internal/verify/trace"
)

// BenchmarkAudit audits b.N writes shaped like the standard load: ten scans a
// parcel, a final read of each, and one counter that takes 2% of all writes.
//
//	go test ./internal/verify/audit -run - -bench Audit -benchtime 100000000x -timeout 1h
func BenchmarkAudit(b *testing.B) {
	dir := b.TempDir()
	w, err := trace.Create(dir, "large", trace.Header{Shards: 2000})
	require.NoError(b, err)
	var s story
	for i, scans := 0, 0; i < b.N; i++ {
		client, now := fmt.Sprint("hub-", i%900), i/250 // 250,000 writes a second
		if i%50 == 0 {
			s.send(now, write(client, now, "hot", add(1)), applied(i/50+1))
			continue
		}
		key, step := fmt.Sprint("parcel/", scans/10), scans%10
		from, to := "123456789"[:step], "1234567890"[:step+1]
		s.send(now, write(client, now, key, move(from, to), event), applied(to, uint(step+1)))
		if scans++; step == 9 {
			s.read(b.N/250+2, key, &api.Record{States: map[string]string{"s": to}, Histories: map[string]uint64{"h": 10}}).Kind = trace.Final
		}
		for _, x := range s.exchanges {
			w.Record(*x)
		}
		s.exchanges = s.exchanges[:0]
	}
	require.NoError(b, w.Close())
	info, err := os.Stat(filepath.Join(dir, "large.trace"))
	require.NoError(b, err)

	b.ResetTimer()
	report, err := audit.Run(b.Context(), []string{dir}, audit.Options{TempDir: dir})
	require.NoError(b, err)
	require.Empty(b, report.Broken())
	b.ReportMetric(float64(info.Size())/float64(b.N), "trace-bytes/op")
}
