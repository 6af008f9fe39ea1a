package followup

import (
	"flag"
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

// This is an exhaustive model of the rules in doc.go, for one source and one target. It shares no code with them.
//
// Owners fail at any step, and lose what they have not committed. Messages are lost, repeated and overtaken,
// also those of past owners. Clocks stand still or leap. Once in a run, both shards may be restored to a cut, or one recovered with a loss.

const writes = 3

var issuable = flag.Int("writes", 2, "how many writes the model makes: 3 takes half a minute and a few GiB")

// A moment is a shard time, or a number. In a log, 0 means never.
type moment = int8

// leaps are what a clock may show. The fence is above all that can follow from them.
var leaps = []moment{0, 4}

const fence = 10

// sourceLog and targetLog have the times of their entries, by write.
type sourceLog struct {
	time, last       moment
	written, removed [writes]moment
}

type targetLog struct {
	time, mark moment
	done       [writes]moment
}

type acknowledgement struct{ through, time moment }

// A set has a bit for each write.
type set uint8

func (s set) has(i int) bool { return s&(1<<i) != 0 }

type world struct {
	issued  int8
	numbers [writes]moment

	// Each shard has what is committed, and what its owner would have if all that it has logged were.
	source, sourceAhead sourceLog
	target, targetAhead targetLog
	// The rest of the owners' memories.
	acknowledged set
	notBefore    moment

	// These are in the network, until another takes their place.
	deliveries [2]set
	ack        acknowledgement

	// A recovery gives up writes whose follow-ups may be done, or follow-ups that were done.
	struck                bool
	lostWrites, lostDones set
	twice                 bool
}

// rules has the ways to break one.
type rules struct {
	sendsUncommitted, sendsAny, acknowledgesUncommitted, ignoresMark bool
	targetIgnoresTime, sourceIgnoresTime, countsFromOne              bool
}

func (r rules) steps(w world, step func(name string, next world)) {
	r.sourceSteps(w, step)
	r.targetSteps(w, step)
	if !w.struck {
		disasters(w, step)
	}
}

func (r rules) sourceSteps(w world, step func(string, world)) {
	for _, clock := range leaps {
		now := max(w.sourceAhead.time, w.notBefore, clock)
		if next, i := w, w.issued; int(i) < min(writes, *issuable) {
			log := &next.sourceAhead
			if log.last++; !r.countsFromOne {
				log.last = max(log.last, now)
			}
			log.time, log.written[i], next.numbers[i] = now, now, log.last
			next.issued++
			step("write", next)
		}
		for i := range writes {
			if next := w; w.acknowledged.has(i) && w.sourceAhead.removed[i] == 0 {
				next.sourceAhead.time, next.sourceAhead.removed[i] = now, now
				step("remove", next)
			}
		}
	}

	next := w
	next.source = w.sourceAhead
	step("commit at the source", next)
	next = w
	next.sourceAhead, next.acknowledged, next.notBefore = w.source, 0, 0
	step("fail over the source", next)

	sendable := w.source
	if r.sendsUncommitted {
		sendable = w.sourceAhead
	}
	var start set
	next = w
	for i := range writes {
		if sendable.written[i] == 0 || sendable.removed[i] != 0 || w.acknowledged.has(i) {
			continue
		}
		if start |= 1 << i; r.sendsAny {
			start = 1 << i
		}
		for _, kept := range w.deliveries {
			sent := w
			sent.deliveries = [2]set{min(kept, start), max(kept, start)}
			step("send", sent)
		}
		if w.numbers[i] <= w.ack.through {
			next.acknowledged |= 1 << i
		}
	}
	if !r.sourceIgnoresTime {
		next.notBefore = max(w.notBefore, w.ack.time)
	}
	step("take the acknowledgement", next)
}

func (r rules) targetSteps(w world, step func(string, world)) {
	for _, delivery := range w.deliveries {
		for _, clock := range leaps {
			// The target may stop after any follow-up of a delivery.
			next := w
			log := &next.targetAhead
			for i := range writes {
				if !delivery.has(i) || w.numbers[i] <= log.mark && !r.ignoresMark {
					continue
				}
				if log.time = max(log.time, clock); !r.targetIgnoresTime {
					log.time = max(log.time, w.numbers[i])
				}
				next.twice = next.twice || log.done[i] != 0
				log.done[i], log.mark = log.time, max(log.mark, w.numbers[i])
				step("apply", next)
			}
		}
	}

	next := w
	next.target = w.targetAhead
	step("commit at the target", next)
	next = w
	next.targetAhead = w.target
	step("fail over the target", next)

	known := w.target
	if r.acknowledgesUncommitted {
		known = w.targetAhead
	}
	next = w
	next.ack = acknowledgement{known.mark, known.time}
	step("acknowledge", next)
}

// disasters found shards anew from the start of their logs, with their times at the fence.
func disasters(w world, step func(string, world)) {
	for cut := range max(w.source.time, w.target.time) + 1 {
		source, target := sourceLog{time: fence}, targetLog{time: fence}
		var lostWrites, lostDones set
		for i := range writes {
			source.written[i], source.removed[i] = until(cut, w.source.written[i]), until(cut, w.source.removed[i])
			if target.done[i] = until(cut, w.target.done[i]); target.done[i] != 0 {
				target.mark = w.numbers[i]
			} else if w.target.done[i] != 0 {
				lostDones |= 1 << i
			}
			if source.written[i] != 0 {
				source.last = w.numbers[i]
			} else if w.source.written[i] != 0 {
				lostWrites |= 1 << i
			}
		}
		step("restore", world{
			issued: w.issued, numbers: w.numbers, struck: true,
			source: source, sourceAhead: source, target: target, targetAhead: target,
		})

		next := w
		next.struck, next.lostWrites = true, lostWrites
		next.source, next.sourceAhead, next.acknowledged, next.notBefore = source, source, 0, 0
		step("recover the source", next)
		next = w
		next.struck, next.lostDones, next.target, next.targetAhead = true, lostDones, target, target
		step("recover the target", next)
	}
}

func until(cut, at moment) moment {
	if at > cut {
		return 0
	}
	return at
}

// broken names the promise that w breaks, if any.
func (w world) broken() string {
	if w.twice {
		return "done twice"
	}
	for i := range writes {
		written, removed, done := w.source.written[i], w.source.removed[i], w.target.done[i]
		switch {
		case w.lostWrites.has(i) || w.lostDones.has(i):
		case done != 0 && written == 0:
			return "done without its write"
		case written != 0 && done == 0 && (removed != 0 || w.acknowledged.has(i)):
			return "lost"
		case written != 0 && done == 0 && w.numbers[i] <= w.target.mark:
			// So none is out of order, and any that is owed would apply if it were sent.
			return "passed over"
		case done != 0 && done < written:
			return "done in a cut that lacks its write"
		case removed != 0 && removed < done:
			return "neither queued nor done in a cut"
		}
	}
	return ""
}

// explore visits every state, and returns how many there are, or a shortest way to a broken promise.
func (r rules) explore() (states int, broken string, story []string) {
	type visit struct {
		world
		from int32
		by   string
	}
	first := world{source: sourceLog{time: 1}, sourceAhead: sourceLog{time: 1}, target: targetLog{time: 1}, targetAhead: targetLog{time: 1}}
	visits, seen := []visit{{world: first}}, map[world]struct{}{first: {}}
	for i := 0; i < len(visits); i++ {
		if broken := visits[i].broken(); broken != "" {
			for ; i > 0; i = int(visits[i].from) {
				story = append(story, visits[i].by)
			}
			slices.Reverse(story)
			return len(visits), broken, story
		}
		from := visits[i].world
		r.steps(from, func(name string, next world) {
			if next == from {
				return
			}
			if _, ok := seen[next]; !ok {
				seen[next], visits = struct{}{}, append(visits, visit{next, int32(i), name})
			}
		})
	}
	return len(visits), "", nil
}

func TestTheRulesHoldInEveryState(t *testing.T) {
	t.Parallel()
	states, broken, story := rules{}.explore()
	require.Empty(t, broken, "after %q", story)
	t.Log(states, "states")
}

func TestEachRuleIsNeeded(t *testing.T) {
	for want, r := range map[string]rules{
		"done without its write":             {sendsUncommitted: true},
		"passed over":                        {sendsAny: true},
		"lost":                               {acknowledgesUncommitted: true},
		"done twice":                         {ignoresMark: true},
		"done in a cut that lacks its write": {targetIgnoresTime: true},
		"neither queued nor done in a cut":   {sourceIgnoresTime: true},
	} {
		_, broken, story := r.explore()
		require.Equal(t, want, broken, fmt.Sprintf("%+v", r))
		t.Logf("%s: %q", broken, story)
	}
	_, broken, story := rules{countsFromOne: true}.explore()
	require.NotEmpty(t, broken)
	t.Logf("%s: %q", broken, story)
}
