package test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/parcelwise/waybill/internal/verify/devcluster"
	"github.com/parcelwise/waybill/internal/verify/effort"
)

// The test plays an outbox whose floor is from a cluster that was an hour fast, before a restore set the time back.
func TestASearchFindsAWriteBelowItsFloorAfterARecovery(t *testing.T) {
	effort.SkipUnlessThorough(t)
	c := start(t, devcluster.Config{Shards: 1, Window: shortWindow})
	owner, others := c.roles(parcel)
	floor := c.now(owner) + uint64(time.Hour.Microseconds())
	search := func(stream string) (answer reply) {
		ids := map[string]any{"ids": []map[string]any{{"client": stream, "seq": floor + 1, "key": parcel, "trace": true}}}
		require.Eventually(t, func() bool {
			if answers := try(owner, "/v1/outcomes", ids).Answers; len(answers) == 1 {
				answer = answers[0]
			}
			return answer.Cause == "STILL_OPEN" || answer.Outcome == "EXPIRED"
		}, patience, 50*time.Millisecond)
		return answer
	}
	require.Equal(t, "STILL_OPEN", search("van/~sent").Cause)
	require.Equal(t, "STILL_OPEN", search("van/~unsent").Cause)
	sent := write{Client: "van/~sent", Seq: c.now(owner), Key: parcel, Ops: []op{add(4000)}}
	require.Equal(t, "APPLIED", c.write(owner, sent).Outcome)

	c.loseDisks(others)
	begin(t, nil, "shard", "recover", "--accept-loss", "--old-machines-off", c.addr()).succeeds()
	require.Equal(t, fmt.Sprint(sent.Seq), search("van/~sent").Position)
	require.Empty(t, search("van/~unsent").Position)
}
