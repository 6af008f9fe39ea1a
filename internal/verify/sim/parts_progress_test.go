package sim

import (
	"cmp"
	"flag"
	"io"
	"os"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/parcelwise/waybill/api"
)

// The seeds of the other families demand only that writes end once all is well, on disks and links that are alike.
// These have unequal disks and distances, and clients that keep crossing on a few records. A node may die.

const (
	partsProgress Property = "the oldest write ends within a fixed number of commits, and holds up no write to other records"

	// The oldest write waits for a younger one's lock (1) to be ended (2, 3), takes its own (4), has its own record
	// freed in the same way (5 to 7), and is decided (8) and committed (9).
	oldestCommits = 9
	// A write with a part that nobody else wants has only the three of these that are its own.
	bystanderCommits = 3
	// retryGap is the longest that a client rests after a refusal. After a failover, a lost call takes as long to be noticed.
	retryGap = time.Second
)

var progressSeed = flag.Uint64("progress-seed", 0, "run this seed of TestWritesWithPartsMakeProgress alone, and print its story")

func TestWritesWithPartsMakeProgress(t *testing.T) {
	if *progressSeed != 0 {
		t.Log(runProgress(*progressSeed, os.Stdout).Failure)
		return
	}
	first := *firstSeed
	if first == 0 {
		first = uint64(time.Now().UnixMicro())
	}
	var mu sync.Mutex
	var runs, failures int
	runEach(first, *seedCount, func(seed uint64) bool {
		failure := runProgress(seed, nil).Failure
		mu.Lock()
		defer mu.Unlock()
		if runs++; failure != nil {
			failures++
			t.Errorf("seed %d: %v", seed, failure)
		}
		return failures < *maxFailures
	})
	t.Logf("%d seeds from %d, %d failed", runs, first, failures)
}

// race is one run's account of the writes that are under way.
type race struct {
	*world
	// commit is the most that it takes to reach a shard's owner, to commit there, and to hear of that.
	commit time.Duration
	// ownedSince is when the last shard got its present owner.
	ownedSince time.Duration
	owners     []*machine
	// crossing has the open writes to the contested records, oldest first. The first has been the oldest since oldestSince.
	crossing    []*write
	oldestSince time.Duration
	bystander   *write
	// bystanderSince is when that write, whose records nobody else uses, was made.
	bystanderSince time.Duration
	over           bool
}

func runProgress(seed uint64, log io.Writer) Result {
	const ms = time.Millisecond
	d := newDice(seed % WithParts)
	shape := calmShape(pick(d, 3, 5))
	shape.shards, shape.keysPerShard, shape.format, shape.window = pick(d, 2, 3, 4), 4, newestFormat, 10*time.Minute
	shape.segmentSize, shape.checkpointSize, shape.retainedLog, shape.pace = 1<<16, 1<<16, roomyLog/2, 5*ms
	return newWorld(shape, d, log).play(func(w *world) {
		w.runFor(2 * time.Second)
		w.await(mendTime, w.unrest)
		r := &race{world: w, owners: make([]*machine, shape.shards)}
		slowest, farthest := pick(d, 0, 0, 50*ms, 200*ms, 500*ms), pick(d, 0, 20*ms, 100*ms, 125*ms)
		for i, m := range w.machines {
			m.diskDelay = pick(d, 0, slowest/4, slowest, slowest)
			for _, other := range w.machines[:i] {
				late := pick(d, 0, farthest, farthest, farthest)
				w.network[m.id][other.id].late, w.network[other.id][m.id].late = late, late
			}
		}
		// A sync is two uses of the disk, and an entry may have to wait for the sync before its own.
		r.commit = 4*slowest + 4*farthest + 50*ms
		w.runFor(5 * time.Second)
		r.run(seed%3 == 0)
		for _, m := range w.machines {
			m.diskDelay = 0
		}
		w.network = network{}
		w.settle()
	})
}

func (r *race) run(withDeath bool) {
	keys := r.shuffledKeys()
	contested, private := keys[2:pick(r.dice, 4, 5, 7)], keys[:2]
	for range pick(r.dice, 1, 4, 12) {
		r.keepWriting(contested, func(wr *write) {
			r.crossing = append(r.crossing, wr)
			if slices.SortFunc(r.crossing, byAge); r.crossing[0] == wr {
				r.oldestSince = r.now
			}
		})
	}
	r.keepWriting(private, func(wr *write) { r.bystander, r.bystanderSince = wr, r.now })
	length := min(80*r.commit, time.Minute)
	if withDeath {
		victim := pick(r.dice, r.machines...)
		r.after(r.dice.between(0, length/2), func() { victim.stop(pick(r.dice, killed, powerCut)) })
	}
	for end := r.now + length; !r.over || len(r.crossing) > 0; r.over = r.now > end {
		r.runFor(10 * time.Millisecond)
		if r.watch(); r.now > end+mendTime+200*r.commit {
			r.violate(Liveness, "the shards keep changing their owners")
		}
	}
}

// byAge puts the older write first. Writes that are made at one moment have the same seq, and go by their clients' hashes.
func byAge(a, b *write) int {
	return cmp.Or(cmp.Compare(a.request.Seq, b.request.Seq), cmp.Compare(api.HashOf(a.request.Client), api.HashOf(b.request.Client)))
}

// isSlowed reports whether the run has given a machine a slower disk than some other, or a late link.
func (r *race) isSlowed(m *machine) bool {
	return slices.ContainsFunc(r.machines, func(other *machine) bool { return other.diskDelay < m.diskDelay || r.network[m.id][other.id].late > 0 })
}

func (r *race) shuffledKeys() []string {
	keys := slices.Clone(r.keys)
	r.dice.Shuffle(len(keys), func(i, j int) { keys[i], keys[j] = keys[j], keys[i] })
	return keys
}

// keepWriting is a client with one write at a time, to two or more of some records.
func (r *race) keepWriting(keys []string, made func(*write)) {
	if r.over {
		return
	}
	c, all := r.newClient(), r.keys
	_, now := r.clusterTimes()
	c.offset = int64(now) - r.now.Microseconds() - 10_000
	wr := c.draft(pick(r.dice, keys...))
	for r.keys, r.partChance = keys, 1; len(wr.request.With) == 0; {
		r.addParts(wr)
	}
	r.keys = all
	made(wr)
	var send func()
	var slow *machine
	send = func() {
		m, answered := r.anyMember(), false
		if m.process == nil || m == slow {
			send()
			return
		}
		p := m.process
		var watchNode func()
		watchNode = func() {
			if !answered && m.process != p {
				answered = true
				send()
			} else if !answered {
				r.after(50*time.Millisecond, watchNode)
			}
		}
		watchNode()
		r.submit(m, wr.copy(), wr, func(response *api.Response) {
			answered = true
			switch answer := response.GetAnswer(); {
			case slow == nil && strings.Contains(answer.Reason, "much slower than the others") && r.isSlowed(m):
				slow = m
				r.after(0, send) // The libraries try another node at once, but only the first time.
			case answer.Outcome == api.Outcome_UNKNOWN:
				r.after(r.dice.between(retryGap/4, retryGap), send)
			default:
				r.after(0, func() { r.keepWriting(keys, made) })
			}
		})
	}
	send()
}

// hasEnded reports whether a write is decided, and all its parts are done.
func (r *race) hasEnded(wr *write) bool {
	return wr.recorded != nil && (wr.recorded.answer.Outcome != api.Outcome_APPLIED ||
		!slices.ContainsFunc(r.partsOf(wr), func(f *followUp) bool { return f.done == nil }))
}

func (r *race) watch() {
	for shard, was := range r.owners {
		if r.owners[shard] = r.owner(uint32(shard)); was == nil || r.owners[shard] != was {
			r.ownedSince = r.now
		}
	}
	if len(r.crossing) > 0 && r.hasEnded(r.crossing[0]) {
		r.oldestSince = r.now
	}
	if r.crossing = slices.DeleteFunc(r.crossing, r.hasEnded); len(r.crossing) > 0 {
		r.demandEnd(r.crossing[0], "the oldest", r.oldestSince, oldestCommits)
	}
	r.demandEnd(r.bystander, "alone on its records", r.bystanderSince, bystanderCommits)
}

func (r *race) demandEnd(wr *write, what string, since time.Duration, commits time.Duration) {
	// One more is for the way from the client, or for the lock of a write that has failed just before.
	limit := (commits + 1) * r.commit
	// Only a slow commit or a failover has the client told to try again.
	if limit > retryGap || r.ownedSince > since-3*retryGap {
		limit += 2 * retryGap
	}
	if waited := r.now - max(since, r.ownedSince); waited > limit && !r.hasEnded(wr) {
		r.violate(partsProgress, "%v has been %s for %v, and a commit takes at most %v", wr, what, waited, r.commit)
	}
}
