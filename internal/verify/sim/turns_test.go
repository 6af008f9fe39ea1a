package sim

import "testing"

// turnSeeds have follow-ups and parts, whose deliveries wait for turns too.
const turnSeeds = FollowUpSeeds + partSeeds + WithTurns

func TestTurnSeeds(t *testing.T) { testFamily(t, turnSeeds, TurnMarks) }
