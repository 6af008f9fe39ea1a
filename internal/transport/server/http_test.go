package server

import (
	"fmt"
	"io"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	"github.com/parcelwise/waybill/api"
	"github.com/parcelwise/waybill/internal/model/call"
)

const goodWrite = `{"client":"c","seq":1799070000123456,"key":"k","ops":[{"add":{"field":"f","amount":"4000"}}]}`

var httpClient = &http.Client{Transport: &http.Transport{DisableKeepAlives: true}}

type httpAnswer struct {
	status int
	header http.Header
	body   string
}

// fetch sends a POST as `curl -d` does if there is a body, and otherwise a GET.
func (r *rig) fetch(path, body string) httpAnswer {
	r.t.Helper()
	url := "http://" + r.address + path
	var response *http.Response
	var err error
	if body == "" {
		response, err = httpClient.Get(url)
	} else {
		response, err = httpClient.Post(url, "application/x-www-form-urlencoded", strings.NewReader(body))
	}
	require.NoError(r.t, err)
	defer response.Body.Close()
	content, err := io.ReadAll(response.Body)
	require.NoError(r.t, err)
	return httpAnswer{response.StatusCode, response.Header, strings.TrimSpace(string(content))}
}

func (a httpAnswer) answer(t testing.TB) *api.Answer {
	answer := &api.Answer{}
	require.NoError(t, protojson.Unmarshal([]byte(a.body), answer), a.body)
	return answer
}

func TestEndpoints(t *testing.T) {
	results := []*api.Result{{Result: &api.Result_Total{}}, {Result: &api.Result_State{}}, {Result: &api.Result_Position{Position: 7}}}
	applied := (&api.Answer{Outcome: api.Outcome_APPLIED, Results: results}).Response()
	const appliedJSON = `{"outcome":"APPLIED","results":[{"total":"0"},{"state":""},{"position":"7"}],"now":"1799070000000000"}`
	const id = `{"client":"c","seq":"1799070000123456","key":"k"}`

	for _, test := range []struct {
		path, body string
		request    string
		response   *api.Response
		status     int
		want       string
	}{
		{"/v1/write", goodWrite, `{"write":` + goodWrite + `}`, applied, 200, appliedJSON},
		{"/v1/cancel", id, `{"cancel":` + id + `}`, applied, 200, appliedJSON},
		{"/v1/outcome?client=c&seq=1799070000123456&key=k", "", `{"outcome":` + id + `}`, applied, 200, appliedJSON},
		{"/v1/record?key=parcel%2F1Z9", "", `{"record":{"key":"parcel/1Z9"}}`,
			&api.Response{Response: &api.Response_Record{Record: &api.Record{Counters: map[string]int64{"f": 0}}}},
			200, `{"counters":{"f":"0"}}`},
		{"/v1/history?key=k&field=f&from=&limit=99999999999", "", `{"history":{"key":"k","field":"f","limit":4294967295}}`,
			&api.Response{Response: &api.Response_History{History: &api.HistoryPage{Events: []*api.Event{{Position: 1, Event: "e"}}}}},
			200, `{"events":[{"position":"1","event":"e"}]}`},
		{"/v1/route?key=k", "", `{"route":{"key":"k"}}`,
			&api.Response{Response: &api.Response_Route{Route: &api.Route{Owner: "n2", Term: 5, Replicas: []string{"n2"}}}},
			200, `{"shard":0,"owner":"n2","term":"5","replicas":["n2"]}`},
		{"/v1/record?key=k", "", `{"record":{"key":"k"}}`,
			&api.Response{Response: &api.Response_NotFound{}},
			404, `{"reason":"this key was never written","now":"1799070000000000"}`},
	} {
		t.Run(test.path, func(t *testing.T) {
			submitted := make(chan *api.Request, 1)
			r := startRig(t, transport{}, func(c *call.Call) { submitted <- c.Request(); reply(c, test.response) })
			got := r.fetch(test.path, test.body)
			require.Equal(t, test.status, got.status)
			require.Equal(t, test.want, got.body)

			want := &api.Request{}
			require.NoError(t, protojson.Unmarshal([]byte(test.request), want))
			require.True(t, proto.Equal(want, <-submitted))
		})
	}
}

func TestStatusFollowsOutcomeAndCause(t *testing.T) {
	answers := make(chan *api.Answer, 1)
	r := startRig(t, transport{}, func(c *call.Call) { reply(c, (<-answers).Response()) })
	for status, answer := range map[int]*api.Answer{
		409: api.Refusal(api.Cause_CONDITION_FAILED, "why"),
		503: api.Refusal(api.Cause_NO_OWNER, "why"),
		410: {Outcome: api.Outcome_EXPIRED, Reason: "why"},
		400: api.Refusal(api.Cause_MALFORMED, "why"),
		401: api.Refusal(api.Cause_UNAUTHENTICATED, "why"),
		403: api.Refusal(api.Cause_FORBIDDEN, "why"),
		413: api.Refusal(api.Cause_TOO_LARGE, "why"),
		422: api.Refusal(api.Cause_ID_REUSED, "why"),
	} {
		answers <- answer
		got := r.fetch("/v1/write", goodWrite)
		require.Equal(t, status, got.status)
		require.Equal(t, status == 503, got.header.Get("Retry-After") != "")
		require.Equal(t, answer.Outcome, got.answer(t).Outcome)
		require.EqualValues(t, testNow, got.answer(t).Now)
		require.Zero(t, answer.Now, "the backend's answer must not be changed")
	}
}

func TestBadInputIsInvalid(t *testing.T) {
	r := startRig(t, transport{}, func(c *call.Call) { t.Errorf("submitted %v", c.Request()); apply(c) })
	change := func(from, to string) string { return strings.Replace(goodWrite, from, to, 1) }
	event := fmt.Sprintf(`"append":{"field":"f","event":%q}`, strings.Repeat("x", api.MaxEventSize+1))
	for _, test := range []struct {
		path, body string
		status     int
		reason     string
	}{
		{"/v1/write", "not json", 400, "must be JSON"},
		{"/v1/write", goodWrite + "}", 400, "must be JSON"},
		{"/v1/write", change(`"amount"`, `"maximum"`), 400, `unknown field "maximum"`},
		{"/v1/write", change(`"4000"`, `1e30`), 400, "amount"},
		{"/v1/write", change(`"4000"`, `4000e`), 400, "must be JSON"},
		{"/v1/write", change(`"4000"`, `"4000e"`), 400, "amount"},
		{"/v1/write", change(`"k"`, "\"\xff\""), 400, "UTF-8"},
		{"/v1/write", change("1799070000123456", "3"), 400, "/v1/time"},
		{"/v1/write", change(`"add":{"field":"f","amount":"4000"}`, event), 413, "limit"},
		{"/v1/write", strings.Repeat(" ", maxBodySize+1), 413, "limit"},
		{"/v1/write", "", 400, "takes a POST"},
		{"/v1/cancel", "{}", 400, "client is missing"},
		{"/v1/record", "", 400, "key is missing"},
		{"/v1/record?key=a&key=b", "", 400, "more than once"},
		{"/v1/record?key=%zz", "", 400, "URL-encoded"},
		{"/v1/record?key=%ff", "", 400, "UTF-8"},
		{"/v1/history?key=k&field=f&form=2", "", 400, `"form"`},
		{"/v1/history?key=k&field=f&from=-1", "", 400, "from must be"},
		{"/v1/outcome?client=c&seq=soon&key=k", "", 400, "seq must be"},
		{api.StreamPath, "", 400, "Upgrade"},
	} {
		got := r.fetch(test.path, test.body)
		answer := got.answer(t)
		require.Equal(t, test.status, got.status, got.body)
		require.Equal(t, api.Outcome_INVALID, answer.Outcome)
		require.Contains(t, answer.Reason, test.reason)
		require.EqualValues(t, testNow, answer.Now)
	}
}

func TestPagesOfTheNode(t *testing.T) {
	r := startRig(t, transport{}, apply)
	require.Equal(t, `{"now":"1799070000000000","shards":64,"windowMicros":"60000000"}`, r.fetch("/v1/time", "").body)
	for path, status := range map[string]int{"/": 200, "/readyz": 200, "/v1/admin/x": 418, "/debug/x": 418, "/v2/x": 404} {
		require.Equal(t, status, r.fetch(path, "").status, path)
	}

	r.fetch("/v1/write", goodWrite)
	metrics := r.fetch("/metrics", "").body
	require.Contains(t, metrics, `waybill_answers_total{kind="write",outcome="APPLIED"} 1`)
	require.Contains(t, metrics, `waybill_answer_seconds_count{kind="write"} 1`)
	require.Contains(t, metrics, "waybill_process_cpu_seconds_total")
	for line := range strings.Lines(metrics) {
		require.Regexp(t, `^(# [A-Z]+ )?waybill_`, line)
	}

	r.backend.searching.Store(true)
	require.Equal(t, 503, r.fetch("/readyz", "").status)
	require.Equal(t, 503, r.fetch("/readyz?pod", "").status)
	require.Equal(t, 200, r.fetch("/readyz?traffic", "").status)
	r.backend.standsIn.Store(true)
	require.Equal(t, 503, r.fetch("/readyz", "").status)
	require.Equal(t, 200, r.fetch("/readyz?pod", "").status)
	require.Equal(t, 200, r.fetch("/readyz?traffic", "").status)

	r.backend.starting.Store(true)
	require.Equal(t, 503, r.fetch("/readyz?traffic", "").status)
	require.Equal(t, 503, r.fetch("/v1/time", "").status)
	require.Equal(t, 503, r.fetch("/readyz", "").status)
	require.Equal(t, 200, r.fetch("/livez", "").status)
}

func TestOnlyWritesCountAsReusingAnID(t *testing.T) {
	t.Parallel()
	r := startRig(t, transport{}, func(c *call.Call) { c.Refuse(api.Cause_ID_REUSED, "why") })
	const series = `waybill_refusals_total{cause="ID_REUSED"} `

	require.Equal(t, 422, r.fetch("/v1/outcome?key=k&client=c&seq=1799070000123456", "").status)
	require.Equal(t, 422, r.fetch("/v1/cancel", `{"key":"k","client":"c","seq":1799070000123456}`).status)
	metrics := r.fetch("/metrics", "").body
	require.Contains(t, metrics, series+"0")
	require.Contains(t, metrics, `waybill_answers_total{kind="outcome",outcome="INVALID"} 1`)

	require.Equal(t, 422, r.fetch("/v1/write", goodWrite).status)
	require.Contains(t, r.fetch("/metrics", "").body, series+"1")
}

func TestStartingNodeGivesNoTimeOfItsOwn(t *testing.T) {
	t.Parallel()
	r := startRig(t, transport{}, func(c *call.Call) { c.Refuse(api.Cause_NOT_SERVING, "starting") })
	r.backend.starting.Store(true)
	answer := r.fetch("/v1/write", goodWrite).answer(t)
	require.Equal(t, api.Outcome_UNKNOWN, answer.Outcome)
	require.Zero(t, answer.Now)
}

func TestANodeThatIsCutOffRefusesAtOnce(t *testing.T) {
	t.Parallel()
	r := startRig(t, transport{}, func(c *call.Call) { c.Refuse(api.Cause_NOT_SERVING, "out of touch") })
	<-r.started
	r.backend.starting.Store(true)
	// An answer that waited for the time would have it.
	time.AfterFunc(1900*time.Millisecond, func() { r.backend.starting.Store(false) })
	answer := r.fetch("/v1/write", goodWrite).answer(t)
	require.Equal(t, api.Cause_NOT_SERVING, answer.Cause)
	require.Zero(t, answer.Now)
}

func TestANodeWithoutTheTimeBlamesItself(t *testing.T) {
	t.Parallel()
	for _, cause := range []api.Cause{api.Cause_NO_OWNER, api.Cause_WAITING} {
		r := startRig(t, transport{}, func(c *call.Call) { c.Refuse(cause, "not yet") })
		<-r.started
		r.backend.starting.Store(true)
		require.Equal(t, api.Cause_NOT_SERVING, r.fetch("/v1/write", goodWrite).answer(t).Cause)
	}
}

func TestStuckBackendMeansUnknown(t *testing.T) {
	t.Parallel()
	calls := make(chan *call.Call, 1)
	r := startRig(t, transport{}, func(c *call.Call) { calls <- c })
	require.Equal(t, api.Cause_TIMED_OUT, r.fetch("/v1/write", goodWrite).answer(t).Cause)

	require.EqualValues(t, 1, r.calls.work.Load(), "the backend still holds the request")
	apply(<-calls)
	require.Zero(t, r.calls.work.Load())
}
