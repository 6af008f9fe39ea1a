package test

import (
	"fmt"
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
