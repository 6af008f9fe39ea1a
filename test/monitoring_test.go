package test

import (
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"os"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/parcelwise/waybill/internal/auth/token"
	"github.com/parcelwise/waybill/internal/verify/devcluster"
	"github.com/parcelwise/waybill/internal/verify/effort"
)

// fetch returns a page's status and text.
func fetch(t *testing.T, web *http.Client, url, bearer string) (int, string) {
	request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, url, nil)
	require.NoError(t, err)
	request.Header.Set("Authorization", "Bearer "+bearer)
	response, err := web.Do(request)
	require.NoError(t, err)
	defer response.Body.Close()
	text, err := io.ReadAll(response.Body)
	require.NoError(t, err)
	return response.StatusCode, string(text)
}

// scrape returns a node's series, such as `waybill_answers_total{kind="read",outcome="OK"}`, and their values.
func scrape(t *testing.T, web *http.Client, node *devcluster.Node, bearer string) (series []string, values map[string]float64) {
	require.Eventually(t, func() bool {
		_, text := fetch(t, web, node.URL()+"/metrics", bearer)
		series, values = nil, map[string]float64{}
		for _, line := range regexp.MustCompile(`(?m)^([^#].*) (\S+)$`).FindAllStringSubmatch(text, -1) {
			series = append(series, line[1])
			values[line[1]], _ = strconv.ParseFloat(line[2], 64)
		}
		return values["waybill_ready"] == 1
	}, patience, 50*time.Millisecond)
	return series, values
}

func TestMetricsDoNotGrowWithShardsOrClients(t *testing.T) {
	const clients = 100
	small := start(t, devcluster.Config{Nodes: 1, Shards: 1})
	few, _ := scrape(t, http.DefaultClient, small.Node("n1"), "")

	large, err := devcluster.Start(t.Context(), devcluster.Config{Dir: t.TempDir(), Binary: binary, Shards: 200})
	require.NoError(t, err)
	defer large.Close()
	c, node := cluster{Cluster: large, t: t, lastSeq: new(uint64)}, large.Node("n1")
	for i := range clients {
		w := write{Client: fmt.Sprint("scanner-", i), Seq: c.now(node), Key: fmt.Sprint("parcel/", i), Ops: []op{add(1)}}
		c.requireOriginal(node, w, c.write(node, w))
		w.Ops = []op{add(2)}
		require.Equal(t, "INVALID", c.write(node, w).Outcome)
	}

	total := map[string]float64{}
	for _, node := range c.Nodes() {
		series, values := scrape(t, http.DefaultClient, node, "")
		require.Equal(t, few, series)
		for name, value := range values {
			require.True(t, strings.HasPrefix(name, "waybill_"), name)
			total[name] += value
		}
	}
	require.EqualValues(t, 2*clients, total[`waybill_answers_total{kind="write",outcome="APPLIED"}`])
	require.EqualValues(t, clients, total[`waybill_refusals_total{cause="ID_REUSED"}`])
	require.GreaterOrEqual(t, total["waybill_duplicates_total"], float64(clients))
	for _, name := range []string{
		`waybill_answer_seconds_count{kind="write"}`, "waybill_forwards_total", "waybill_owner_changes_total",
		"waybill_dedup_clients_in_memory", "waybill_log_sync_seconds_count", "waybill_tells_time",
	} {
		require.Positive(t, total[name], name)
	}
}

func TestNodeWithoutTheTimeGivesNoAgeOfTheBackup(t *testing.T) {
	effort.SkipUnlessThorough(t)
	c := start(t, devcluster.Config{Shards: 1})
	for _, node := range c.Nodes() {
		node.Kill()
	}
	alone := c.Node("n1")
	require.NoError(t, alone.Restart())
	var text []byte
	require.Eventually(t, func() bool {
		if response, err := http.Get(alone.URL() + "/metrics"); err == nil {
			defer response.Body.Close()
			text, _ = io.ReadAll(response.Body)
		}
		return strings.Contains(string(text), "waybill_catalog_seats")
	}, patience, 50*time.Millisecond)
	require.NotContains(t, string(text), "waybill_backup_age_seconds", "the alert takes the least age of any node")
}

// ofDashboard undoes JSON's escapes, and drops the label that Prometheus adds.
var ofDashboard = strings.NewReplacer(`job=\"$job\"`, "", `\"`, `"`)

func TestAlertsAndDocsNameRealMetrics(t *testing.T) {
	c := startSecured(t)
	require.Eventually(t, func() bool {
		return c.ask(c.Node("n1"), c.issue("billing", token.Read), "/v1/changes", map[string]string{"name": "billing"}).Status == http.StatusOK
	}, patience, 50*time.Millisecond)
	series, _ := scrape(t, c.web, c.Node("n1"), c.issue("prometheus", token.Read))
	selector, label := regexp.MustCompile(`(waybill_\w+)(\{[^}]*\})?`), regexp.MustCompile(`\w+="[^"]*"`)
	for _, file := range []string{"../deploy/alerts.yml", "../deploy/dashboard.json", "../docs/operators/monitoring.md"} {
		text, err := os.ReadFile(file)
		require.NoError(t, err)
		uses := selector.FindAllStringSubmatch(ofDashboard.Replace(string(text)), -1)
		require.NotEmpty(t, uses)
		for _, use := range uses {
			matches := func(one string) bool {
				name, labels, _ := strings.Cut(one, "{")
				lacks := func(wanted string) bool { return !strings.Contains(labels, wanted) }
				return name == use[1] && !slices.ContainsFunc(label.FindAllString(use[2], -1), lacks)
			}
			require.True(t, slices.ContainsFunc(series, matches), "%s: no node has %s", file, use[0])
		}
	}
}

func TestOnlyAdminsSeeProfilesAndTheOverview(t *testing.T) {
	c := startSecured(t)
	for _, path := range []string{"/debug/pprof/heap", "/debug/pprof/profile?seconds=1", "/v1/admin/overview"} {
		for bearer, want := range map[string]int{
			"":                               http.StatusUnauthorized,
			c.issue("scanner", token.Write):  http.StatusForbidden,
			c.issue("operator", token.Admin): http.StatusOK,
		} {
			status, _ := fetch(t, c.web, c.Node("n1").URL()+path, bearer)
			require.Equal(t, want, status, path)
		}
	}
}

func TestStartUpIsCalmAndLoggedAsJSON(t *testing.T) {
	// A node rightly complains once it has waited this long for the others, as it may on a busy machine.
	const grace = 5 * time.Second
	c := start(t, devcluster.Config{Env: []string{"WAYBILL_LOG_FORMAT=json"}})
	for _, node := range c.Nodes() {
		text, err := os.ReadFile(node.Log)
		require.NoError(t, err)
		var started time.Time
		for line := range strings.Lines(string(text)) {
			var entry struct {
				Time             time.Time
				Level, Msg, Node string
			}
			require.NoError(t, json.Unmarshal([]byte(line), &entry), line)
			require.Equal(t, node.Name, entry.Node)
			if entry.Msg == "starting" {
				started = entry.Time
			}
			require.NotZero(t, started)
			require.True(t, entry.Level == "INFO" || entry.Time.Sub(started) > grace, line)
		}
		require.NotZero(t, started)
	}
}

func TestMetricsShowWhatIsMissing(t *testing.T) {
	c := start(t, devcluster.Config{})
	sumIs := func(name string, want func(float64) bool) {
		require.Eventually(t, func() bool {
			sum := 0.0
			for _, node := range c.Nodes() {
				if node.Running() {
					_, text := fetch(t, http.DefaultClient, node.URL()+"/metrics", "")
					for _, match := range regexp.MustCompile(`(?m)^waybill_`+name+` (\S+)$`).FindAllStringSubmatch(text, -1) {
						value, _ := strconv.ParseFloat(match[1], 64)
						sum += value
					}
				}
			}
			return want(sum)
		}, patience, 100*time.Millisecond, name)
	}
	exactly := func(n float64) func(float64) bool { return func(sum float64) bool { return sum == n } }
	sumIs("shards_short_of_a_replica", exactly(0))
	sumIs("catalog_member_up", exactly(3))
	sumIs("backup_age_seconds", func(sum float64) bool { return sum > 1e9 })
	begin(t, nil, "backup", "--to", t.TempDir(), c.addr()).succeeds()
	sumIs("backup_age_seconds", func(sum float64) bool { return sum < 1e3 })

	c.Node("n3").Kill()
	sumIs("shards_short_of_a_replica", exactly(8))
	c.Node("n2").Kill()
	sumIs("catalog_member_up", exactly(0))
}
