package admin

import (
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/parcelwise/waybill/internal/base/cluster"
	"github.com/parcelwise/waybill/internal/control/catalog"
	"github.com/parcelwise/waybill/internal/control/survey"
)

func TestNobodyDoesWithoutANodeThatRunsOnALaterMap(t *testing.T) {
	state := &catalog.State{Map: cluster.Map{Nodes: []cluster.Node{{ID: 1, Name: "n1"}, {ID: 2, Name: "n2"}}}}
	seen := &survey.Survey{Reports: map[cluster.NodeID]cluster.Report{2: {Node: 2, Revision: 5, Waits: []cluster.Wait{{For: 1}}}}}
	require.NoError(t, checkNoneKnowsMore(state, seen, []string{"n1"}))
	seen.Reports[1] = cluster.Report{Node: 1, Revision: 5}
	require.NoError(t, checkNoneKnowsMore(state, seen, []string{"n1"}))
	seen.Reports[1] = cluster.Report{Node: 1, Revision: 6}
	require.ErrorContains(t, checkNoneKnowsMore(state, seen, []string{"n1"}), "n1 runs, and has a later map than n2")
}

func TestNobodyDoesWithoutANodeThatHangsOrHasSpokenAgainstAWaitingDisk(t *testing.T) {
	state := &catalog.State{Map: cluster.Map{Nodes: []cluster.Node{{ID: 1, Name: "n1"}, {ID: 2, Name: "n2"}, {ID: 3, Name: "n3"}}}}
	seen := &survey.Survey{Reports: map[cluster.NodeID]cluster.Report{
		2: {Node: 2, Waits: []cluster.Wait{{For: 1, Silent: true}}},
		3: {Node: 3, Waits: []cluster.Wait{{For: 1, Silent: true}}},
	}}
	check := func(name string, mayRun bool) error {
		return checkNoneWorthWaitingFor(state, seen, []string{name}, !mayRun)
	}
	require.NoError(t, check("n1", false))
	require.ErrorContains(t, check("n1", true), "paused")

	seen.Reports[2].Waits[0].Accuses = true
	require.ErrorContains(t, check("n1", false), "n1 remembers more")
	require.ErrorContains(t, check("n1", true), "n1 remembers more")
	require.NoError(t, check("n2", true))
	require.NotContains(t, describeWaits(state, seen), "--accept-loss")
	require.Contains(t, describeWaits(state, seen), "likely to lose acknowledged writes")
}

func TestNobodyDoesWithoutANodeBesideADiskOnAnotherVolume(t *testing.T) {
	state := &catalog.State{Map: cluster.Map{Nodes: []cluster.Node{{ID: 1, Name: "n1"}, {ID: 2, Name: "n2"}, {ID: 3, Name: "n3"}}}}
	seen := &survey.Survey{Reports: map[cluster.NodeID]cluster.Report{
		2: {Node: 2, Waits: []cluster.Wait{{For: 1, Silent: true, OtherVolume: true}}},
		3: {Node: 3, Waits: []cluster.Wait{{For: 1, Silent: true}}},
	}}
	require.ErrorContains(t, checkNoneWorthWaitingFor(state, seen, []string{"n1"}, true), "another volume")
	require.Contains(t, describeWaits(state, seen), "another volume")
	require.NotContains(t, describeWaits(state, seen), "--accept-loss")
}

func TestNobodyIsAdvisedOrAllowedToDoWithoutANodeThatRunsUnheard(t *testing.T) {
	state := &catalog.State{Map: cluster.Map{Nodes: []cluster.Node{{ID: 1, Name: "n1"}, {ID: 2, Name: "n2"}, {ID: 3, Name: "n3"}}}}
	seen := &survey.Survey{Reports: map[cluster.NodeID]cluster.Report{
		1: {Node: 1, Waits: []cluster.Wait{{For: 2, Silent: true}, {For: 3, Silent: true}}},
		2: {Node: 2, Waits: []cluster.Wait{{For: 1, Silent: true}}, Accuser: 1},
	}}
	const accusation = "the disk of n2 has forked: it has served, and so has another copy of it, which n1 remembers"
	require.Contains(t, describeWaits(state, seen), accusation)
	require.Contains(t, describeWaits(state, seen), "do-without n3 --accept-loss")
	require.NoError(t, checkNoneRunsUnheard(state, seen, []string{"n3"}))
	for _, name := range []string{"n1", "n2"} {
		require.ErrorContains(t, checkNoneRunsUnheard(state, seen, []string{"n3", name}), name+" runs")
	}

	delete(seen.Reports, 1)
	require.Contains(t, describeWaits(state, seen), accusation, "it is still waited for")
	require.NoError(t, checkNoneRunsUnheard(state, seen, []string{"n1"}))

	// A node that is heard can only be on an empty or a damaged disk.
	seen.Reports[1] = cluster.Report{Node: 1}
	seen.Reports[2] = cluster.Report{Node: 2, Waits: []cluster.Wait{{For: 1}}}
	require.Contains(t, describeWaits(state, seen), "do-without n1 --accept-loss")
	require.NoError(t, checkNoneRunsUnheard(state, seen, []string{"n1"}))

	seen.Reports[2] = cluster.Report{Node: 2, Readiness: cluster.Ready, Accuser: 3}
	require.Empty(t, describeWaits(state, seen))

	// A third node hears both sides of a fork. To do without one would choose the other, and keep both running.
	seen.Reports[2] = cluster.Report{Node: 2, Accuser: 1}
	seen.Reports[3] = cluster.Report{Node: 3, Waits: []cluster.Wait{{For: 1}, {For: 2}}}
	require.ErrorContains(t, checkNoneRunsUnheard(state, seen, []string{"n2"}), accusation)
}

func TestAForkThatOnlyLogsShowBlamesNoDisk(t *testing.T) {
	state := &catalog.State{Map: cluster.Map{Nodes: []cluster.Node{{ID: 3, Name: "n3"}, {ID: 4, Name: "n4"}, {ID: 5, Name: "n5"}}}}
	sound := cluster.Report{Readiness: cluster.Ready, Accuser: 3, LogsDiffer: true}
	told := describeWaits(state, &survey.Survey{Reports: map[cluster.NodeID]cluster.Report{3: {Accuser: 4, LogsDiffer: true}, 4: sound, 5: sound}})
	require.Contains(t, told, "a shard has forked: one history of it is on n3, and another on n4,n5")
	require.NotContains(t, told, "the disk of")
}

func TestLeaveReachesANodeThatWasBetweenTwoWaits(t *testing.T) {
	t.Parallel()
	first, second := Waiting{Node: "n1", For: "n3", Shards: 8}, Waiting{Node: "n2", For: "n3", Shards: 8}
	answers := make(chan []Waiting, 3)
	answers <- []Waiting{first}
	answers <- []Waiting{first, second}
	close(answers)
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { json.NewEncoder(w).Encode(<-answers) }))
	defer server.Close()
	client := &Client{Addr: server.Listener.Addr().String()}
	found, err := client.DoWithout(t.Context(), DoWithoutRequest{Nodes: []string{"n3"}, AcceptLoss: true})
	require.NoError(t, err)
	require.Equal(t, []Waiting{first, second}, found)
}
