package usage

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestCPUAddsUpAcrossARestart(t *testing.T) {
	var p process
	start := time.Now()
	p.add(0, Sample{CPU: 10 * time.Second, Resident: 5}, start)
	p.add(1, Sample{CPU: 13 * time.Second, Resident: 9}, start.Add(time.Second))
	p.add(2, Sample{CPU: time.Second, Resident: 2}, start.Add(2*time.Second))
	assert.Equal(t, 2.0, p.report.Cores)
	assert.EqualValues(t, 9, p.report.PeakBytes)
	assert.EqualValues(t, 2, p.report.EndBytes)
}

func TestMetricsAreRead(t *testing.T) {
	node := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path == "/metrics" {
			fmt.Fprint(w, "# A comment\nprocess_cpu_seconds_total 1.5\nprocess_resident_memory_bytes 2e+06\n")
		}
	}))
	defer node.Close()
	sample, err := Metrics("n1", node.Client(), node.URL+"/metrics", "").Read(t.Context())
	require.NoError(t, err)
	assert.Equal(t, Sample{CPU: 1500 * time.Millisecond, Resident: 2_000_000}, sample)

	_, err = Metrics("n1", node.Client(), node.URL, "").Read(t.Context())
	assert.Error(t, err)
}
