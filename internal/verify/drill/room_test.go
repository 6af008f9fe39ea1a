package drill

import (
	"io"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/parcelwise/waybill/api"
	"github.com/parcelwise/waybill/internal/verify/trace"
)

// verdictOn judges a drill whose one write got these answers, each after so long.
func verdictOn(t *testing.T, lacking bool, wait time.Duration, totals []int64, also func(*drill)) (string, error) {
	var out strings.Builder
	d := &drill{Config: Config{Dir: t.TempDir(), Out: io.Discard}, fleet: &fleet{}, room: room{lacking: lacking}}
	record, err := trace.Create(d.traceDir(), "test", trace.Header{Shards: 1, Window: time.Hour, KeepOutcomes: time.Hour})
	require.NoError(t, err)
	due := time.Now()
	write := &api.WriteRequest{Client: "c", Seq: uint64(due.UnixMicro()), Key: "k", Ops: []*api.Op{{Op: &api.Op_Add{Add: &api.Add{Field: "n", Amount: 1}}}}}
	for _, total := range totals {
		response := (&api.Answer{Outcome: api.Outcome_APPLIED, Results: []*api.Result{{Result: &api.Result_Total{Total: total}}}}).Response()
		response.Now = write.Seq
		record.Record(trace.Exchange{
			Due: due, Sent: due, Received: due.Add(wait), Request: &api.Request{Request: &api.Request_Write{Write: write}}, Response: response,
		})
	}
	require.NoError(t, record.Close())
	also(d)
	d.Out = &out
	err = d.judge(t.Context(), nil)
	return out.String(), err
}

func TestWaitsAreJudgedOnlyWithRoom(t *testing.T) {
	const quick, slow = time.Millisecond, 11 * time.Second
	right, wrong := []int64{1, 1}, []int64{1, 2}
	nothing := func(*drill) {}
	late := func(d *drill) { d.findLate("n1 is not ready") }
	died := func(d *drill) { d.find("n1 died by itself") }
	for name, c := range map[string]struct {
		lacking bool
		wait    time.Duration
		totals  []int64
		also    func(*drill)
		want    string
	}{
		"room":                    {false, quick, right, nothing, ""},
		"room, a long wait":       {false, slow, right, nothing, "bounded-wait"},
		"room, a late node":       {false, quick, right, late, "findings: 1"},
		"no room":                 {true, quick, right, nothing, "inconclusive"},
		"no room, a long wait":    {true, slow, right, nothing, "inconclusive"},
		"no room, a late node":    {true, quick, right, late, "inconclusive"},
		"no room, a wrong answer": {true, slow, wrong, nothing, "same-answer"},
		"no room, a dead node":    {true, quick, right, died, "findings: 1"},
	} {
		t.Run(name, func(t *testing.T) {
			report, err := verdictOn(t, c.lacking, c.wait, c.totals, c.also)
			if c.want == "" {
				require.NoError(t, err, report)
			} else {
				require.ErrorContains(t, err, c.want, report)
			}
			require.Equal(t, c.want == "inconclusive", err == ErrInconclusive)
			require.Equal(t, c.lacking, strings.Contains(report, "not judged"))
		})
	}
}
