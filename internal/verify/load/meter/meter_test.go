package meter

import (
	"encoding/json"
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestUnansweredRequestsAreInfinitelySlow(t *testing.T) {
	m := New(0)
	for i := range 995 {
		m.Record(Writes, 0, time.Duration(i+1)*time.Millisecond, true)
	}
	for range 5 {
		m.Record(Writes, 0, Never, false)
	}
	m.Collect(0)
	sum, err := m.Series().Sum(0, 1)
	require.NoError(t, err)
	assert.InDelta(t, 500, float64(sum.Writes.P50), 0.5)
	assert.InDelta(t, 990, float64(sum.Writes.P99), 0.9)
	assert.True(t, math.IsInf(float64(sum.Writes.P999), 1))

	text, err := json.Marshal(sum)
	require.NoError(t, err)
	assert.Contains(t, string(text), `"max_ms":"Infinity"`)
	var back Figures
	require.NoError(t, json.Unmarshal(text, &back))
	assert.Equal(t, sum, back)
}

func TestAWaitBelongsToTheSecondWhenItWasDue(t *testing.T) {
	m := New(time.Second)
	m.Record(Writes, -time.Millisecond, time.Second/2, true)
	m.Record(Writes, 0, time.Millisecond, true)
	m.Collect(time.Second)
	m.Collect(time.Minute) // This packs second 0, and the next sample opens it again.
	require.Empty(t, m.open)
	m.Record(Writes, 0, time.Minute, true)
	m.Collect(time.Minute)

	first, err := m.Series().Sum(0, 1)
	require.NoError(t, err)
	assert.EqualValues(t, 2, first.Writes.Count)
	assert.InEpsilon(t, 60_000, float64(first.Writes.Max), 0.001)
	assert.EqualValues(t, 2, first.Applied)
	assert.EqualValues(t, 1, m.Applied(time.Minute))
	assert.EqualValues(t, 1, m.Series()[0].Writes.Count)
}
