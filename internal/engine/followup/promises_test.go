package followup

import (
	"flag"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

var issuable = flag.Int("writes", 2, "how many writes the model makes: 3 takes a minute and a few GiB")

// broken names the promise that w breaks, if any.
func (w world) broken() string {
	switch s := &w.source; {
	case w.twice:
		return "done twice"
	case w.backward:
		return "done out of order"
	case w.sourcesLost+w.targetsLost > 0:
		return w.brokenByRecovery()
	case s.doubted|s.gaps|w.target.gaps != 0:
		return "listed with no loss"
	}
	for i := range int8(writes) {
		written, removed, done := w.source.written[i], w.source.removed[i], w.target.done[i]
		switch {
		case done != 0 && written == 0:
			return "done without its write"
		case written != 0 && done == 0 && (removed != 0 || w.sourceAhead.acknowledged.has(i)):
			return "lost"
		case done != 0 && done < written:
			return "done in a cut that lacks its write"
		case removed != 0 && removed < done:
			return "neither queued nor done in a cut"
		}
	}
	return ""
}

// brokenByRecovery demands that the list is whole by the time that the two shards agree, and has no more than it must.
func (w world) brokenByRecovery() string {
	s, t := &w.source, &w.target
	if s.doubted != 0 && w.sourcesLost+w.failovers < 2 {
		return "in doubt, though one owner logged all"
	}
	for i := range int8(writes) {
		inGap := s.written[i] != 0 && (s.gaps | t.gaps).has(s.items[i].number)
		switch {
		case inGap && t.done[i] != 0 && w.sourcesLost == 0:
			return "listed as missing, and done"
		case s.receipt != t.mark:
		case s.removed[i] != 0 && t.done[i] == 0 && !s.doubted.has(i) && !inGap:
			return "dropped in silence"
		case t.done[i] != 0 && s.written[i] == 0 && !(s.gaps | t.gaps).has(t.as[i].number):
			return "done without its write, in silence"
		}
	}
	return ""
}

// explore visits every state, and returns how many there are, or a shortest way to a broken promise.
func (m model) explore() (states int, broken string, story []string) {
	type visit struct {
		world
		from int32
		by   string
	}
	s, t := source{time: 1}, target{time: 1}
	first := world{source: s, sourceAhead: s.owned(1), sourceBehind: s, target: t, targetAhead: t, targetBehind: t}
	visits, seen := []visit{{world: first}}, map[world]struct{}{first: {}}
	for i := 0; i < len(visits); i++ {
		if broken := visits[i].broken(); broken != "" {
			for ; i > 0; i = int(visits[i].from) {
				story = append(story, visits[i].by)
			}
			slices.Reverse(story)
			return len(visits), broken, story
		}
		m.steps(visits[i].world, func(name string, next world) {
			if _, ok := seen[next]; !ok {
				seen[next], visits = struct{}{}, append(visits, visit{next, int32(i), name})
			}
		})
	}
	return len(visits), "", nil
}

var (
	stillClocks = []moment{0}

	failovers      = faults{writes: 2, failovers: 1, leaps: stillClocks, stale: true, targetLag: true}
	restores       = faults{writes: 2, failovers: 1, leaps: []moment{0, 4}, restores: true}
	sourceRecovery = faults{writes: 2, failovers: 1, leaps: stillClocks, recoveries: 1, ofSource: true, zombies: true, stale: true}
	targetRecovery = faults{writes: 2, failovers: 1, leaps: stillClocks, recoveries: 1, ofTarget: true, stale: true, targetLag: true}
	twoRecoveries  = faults{writes: 2, failovers: 1, leaps: stillClocks, recoveries: 2, ofSource: true, ofTarget: true}
	lateCopies     = faults{writes: 2, leaps: stillClocks, recoveries: 2, ofSource: true, ofTarget: true, stale: true}
	longRecovery   = faults{writes: 3, failovers: 2, leaps: stillClocks, recoveries: 1, ofSource: true}
)

func TestTheRulesHoldInEveryState(t *testing.T) {
	for name, f := range map[string]faults{
		"failovers": failovers, "restores": restores, "source": sourceRecovery, "target": targetRecovery, "both": twoRecoveries, "late": lateCopies,
	} {
		t.Run(name, func(t *testing.T) {
			f.writes = int8(min(writes, *issuable))
			states, broken, story := model{faults: f}.explore()
			require.Empty(t, broken, "after %q", story)
			t.Log(states, "states")
		})
	}
}

func TestEachRuleIsNeeded(t *testing.T) {
	for _, c := range []struct {
		model
		want string
	}{
		{model{failovers, mistakes{sendsUncommitted: true}}, "done without its write"},
		{model{failovers, mistakes{acknowledgesUncommitted: true}}, "lost"},
		{model{failovers, mistakes{ignoresMark: true}}, "done twice"},
		{model{restores, mistakes{targetIgnoresTime: true}}, "done in a cut that lacks its write"},
		{model{restores, mistakes{sourceIgnoresTime: true}}, "neither queued nor done in a cut"},
		{model{sourceRecovery, mistakes{listsNoGap: true}}, "done without its write, in silence"},
		{model{sourceRecovery, mistakes{trustsNumbers: true}}, "dropped in silence"},
		{model{sourceRecovery, mistakes{sendsDoubtful: true}}, "done twice"},
		{model{sourceRecovery, mistakes{doubtsAll: true}}, "in doubt, though one owner logged all"},
		{model{sourceRecovery, mistakes{zombieLists: true}}, "done twice"},
		{model{targetRecovery, mistakes{listsNoGap: true}}, "dropped in silence"},
		{model{twoRecoveries, mistakes{noDigest: true}}, "done without its write, in silence"},
		{model{lateCopies, mistakes{takesOldGeneration: true}}, "done without its write, in silence"},
		{model{longRecovery, mistakes{goesOnAtOnce: true}}, "done twice"},
	} {
		_, broken, story := c.explore()
		require.Equal(t, c.want, broken, "%+v", c.mistakes)
		t.Logf("%s: %q", broken, story)
	}
}
