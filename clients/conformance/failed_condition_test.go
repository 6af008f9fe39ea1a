package conformance

import (
	"fmt"
	"maps"
	"math"
	"testing"

	"github.com/stretchr/testify/require"
)

func requireFailedOn(t *testing.T, got reply, op int, current string) {
	t.Helper()
	requireOutcome(t, got, "NOT_APPLIED", "CONDITION_FAILED")
	require.Equal(t, &op, got.FailedOp)
	require.Equal(t, &current, got.Current)
}

// failedCondition has values that a library could take for none, or could round.
func failedCondition(t *testing.T, r *rig) {
	const awkward = `"sealed" \ 封`
	settings, _ := withOutbox(t)
	d, truck, bag := r.start(settings), keyIn(1, "truck/"), keyIn(2, "bag/")
	requireApplied(t, d.write(bag, add("cents", math.MaxInt64-1), move("state", "", awkward)), fmt.Sprint(math.MaxInt64-1), awkward)
	failures := []struct {
		write   object
		op      int
		current string
	}{
		{record(truck, addWithin("bags", -1, 0, 10)), 0, "0"},
		{record(truck, add("bags", 1), move("state", "open", "shut")), 1, ""},
		{record(bag, add("cents", 1), add("cents", 1)), 1, fmt.Sprint(math.MaxInt64 - 1)},
		{record(bag, move("state", "", "loaded")), 0, awkward},
		{with(record(truck, add("bags", 1)), record(bag, add("trips", 1), move("state", "", "loaded"))), 1, awkward},
		{with(record(truck, add("bags", 1)), record(bag, addWithin("cents", 1, 0, 10))), 0, fmt.Sprint(math.MaxInt64 - 1)},
	}
	ids := make([]writeID, len(failures))
	for _, verb := range verbs {
		for i, f := range failures {
			got := d.issue(verb, maps.Clone(f.write))()
			requireFailedOn(t, got, f.op, f.current)
			ids[i] = got.ID
		}
	}

	// The value is the one that failed the condition, whatever the record has since become.
	requireApplied(t, d.write(bag, add("cents", 1), move("state", awkward, "open")), fmt.Sprint(math.MaxInt64), "open")
	d.kill()
	r.killOwner(truck)
	d = r.start(settings)
	for i, f := range failures {
		requireFailedOn(t, d.wait(i+1), f.op, f.current)
		requireFailedOn(t, d.do("outcome", object{"id": ids[i]}), f.op, f.current)
		f.write["id"] = ids[i]
		requireFailedOn(t, d.do("retry", f.write), f.op, f.current)
	}
}

// oldFormatTellsNoValue also runs on nodes of 1.3.0. A library must not make up a zero.
func oldFormatTellsNoValue(t *testing.T, r *rig) {
	settings, _ := withOutbox(t)
	d := r.start(settings)
	for _, verb := range verbs {
		got := d.issue(verb, record(parcel, move("state", "open", "shut")))()
		requireOutcome(t, got, "NOT_APPLIED", "CONDITION_FAILED")
		require.Nil(t, got.FailedOp)
		require.Nil(t, got.Current)
	}
}
