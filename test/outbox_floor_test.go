package test

import (
	"fmt"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/parcelwise/waybill/internal/verify/devcluster"
	"github.com/parcelwise/waybill/internal/verify/effort"
)

// The test plays an outbox whose floor is from a time that was an hour fast, before a recovery set the time back.
func TestASearchFindsAWriteBelowItsFloorAfterARecovery(t *testing.T) {
	effort.SkipUnlessThorough(t)
	c := start(t, devcluster.Config{Shards: 1, Window: shortWindow})
	owner, others := c.roles(parcel)
	floor := c.fromFastClock(owner)
	lookUp := func(stream, seq, lineage string) (answer reply) {
		ids := map[string]any{"ids": []map[string]any{{"client": stream, "seq": seq, "lineage": lineage, "key": parcel, "trace": true}}}
		require.Eventually(t, func() bool {
			if answers := try(owner, "/v1/outcomes", ids).Answers; len(answers) == 1 {
				answer = answers[0]
			}
			return answer.KeptFrom != "" || answer.Cause == "STILL_OPEN" || answer.Outcome == "EXPIRED"
		}, patience, 50*time.Millisecond)
		return answer
	}
	search := func(stream string) reply {
		return lookUp(stream, lookUp(stream, fmt.Sprint(floor.Seq), floor.Lineage).KeptFrom, "")
	}
	loseMajority := func() {
		c.loseDisks(others)
		begin(t, nil, "shard", "recover", "--accept-loss", "--old-machines-off", c.addr()).succeeds()
	}
	loseMajority()
	sent := c.fromFastClock(owner)
	sent.Client, sent.Seq = "van/~sent", c.now(owner)
	require.Equal(t, "APPLIED", c.write(owner, sent).Outcome)
	require.Equal(t, "STILL_OPEN", search(sent.Client).Cause, "no claim is lost yet")

	owner, others = c.roles(parcel)
	loseMajority()
	require.Equal(t, fmt.Sprint(sent.Seq), search(sent.Client).Position)
	require.Empty(t, search("van/~unsent").Position)
}

// An outbox's floor is from before two recoveries and a restore. The restored cluster still knows when the first was made.
func TestARestoredClusterKnowsTheDatesOfItsSource(t *testing.T) {
	effort.SkipUnlessThorough(t)
	config := devcluster.Config{Shards: 1, Window: shortWindow}
	old, dir := start(t, config), t.TempDir()
	owner, _ := old.roles(parcel)
	fast, right := old.fromFastClock(owner), old.now(owner)-2e6
	var recovered []uint64
	for range 2 {
		owner, others := old.roles(parcel)
		old.loseDisks(others)
		begin(t, nil, "shard", "recover", "--accept-loss", "--old-machines-off", old.addr()).succeeds()
		recovered = append(recovered, old.now(owner))
	}
	begin(t, nil, "backup", "--to", dir, old.addr()).succeeds()
	config.Nodes = 1
	fresh := old.another(config)
	begin(t, nil, "restore", "--from", dir, fresh.addr()).succeeds()

	searchFrom := func(floor uint64) (from uint64) {
		ids := map[string]any{"ids": []map[string]any{{"client": "van/~a", "seq": fmt.Sprint(floor), "lineage": fast.Lineage, "key": parcel, "trace": true}}}
		require.Eventually(t, func() bool {
			if answers := try(fresh.Node("n1"), "/v1/outcomes", ids).Answers; len(answers) == 1 {
				from, _ = strconv.ParseUint(answers[0].KeptFrom, 10, 64)
			}
			return from != 0
		}, patience, 50*time.Millisecond)
		return from
	}
	require.Equal(t, right+1, searchFrom(right), "a floor from the right time holds")
	require.Greater(t, searchFrom(fast.Seq), right)
	require.Less(t, searchFrom(fast.Seq), recovered[0])
}
