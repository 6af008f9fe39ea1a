package identity

import (
	"math"
	"slices"

	"github.com/parcelwise/waybill/internal/base/cluster"
)

// Verdict is how a disk stands to what one peer remembers of it. None gives data up.
type Verdict uint8

const (
	// Sound means that the disk has all that the peer saw, or has made up for it.
	Sound Verdict = iota
	// Unsure means that nothing is known to be lost, but that replicas have gone on without this peer, or that it saw
	// a run of this disk elsewhere. They must ask all voters again before it is heeded.
	Unsure
	// Behind means that the disk has gone back, and that the replicas can make up for it.
	Behind
	// Forked means that two runs from one disk have both taken part. The nodes ignore each other until an operator chooses.
	Forked
	// Unclear means that the packet says too little, and may be an old one. The peer is unheeded until it says more.
	Unclear
)

// Evidence is what a peer's packet says, and what else bears on it.
type Evidence struct {
	// From is the peer's disk, and Passed is set if that has been shown our mark of it, and lives up to it.
	From   cluster.DiskID
	Passed bool
	// Seen is the peer's mark of us, and Trail the one that it had from the same run.
	Seen  Mark
	Trail Trail
	// Empty is set if we hold no replica.
	Empty bool
	// Seconded is set if we share shards with the peer, each of which waits for its word, and their other voters heed it and have lost nothing.
	Seconded bool
	// Fellows is what the peer says of the other nodes that it shares shards with. Alone is set if all of ours heed us, or say the best of theirs.
	Fellows Fellows
	Alone   bool
}

// Judge is the whole table. The first case that fits decides.
func (id *Identity) Judge(e Evidence) Verdict {
	skipped, lack := slices.Contains(id.Skipped, e.From), func(m Mark) bool { return id.Owes(e.From, m) }
	lacks, lacksRun := lack(e.Seen), func(m Mark) bool { return lack(m.start()) }
	// We may have owned up to the run that it saw by another peer's trail, which named fewer lost runs than its own.
	retold := !lacks && id.Fails(e.Seen) && !id.TakesPart()
	switch {
	case retold && e.Trail == nil:
		return Unclear
	case retold && slices.ContainsFunc(e.Trail, lacksRun) && id.tookPartOnlyIn(e.marks()):
		return Behind
	case !lacks && !skipped:
		return Sound
	case slices.Contains(id.GivenUp, e.From):
		return Forked
	case lacks && e.Trail == nil:
		return Unclear
	case !lacks || !id.remembers(e.Seen.Boot) && !slices.ContainsFunc(e.Trail, lack): // What we lack never took part.
		if e.Passed || lacks && !id.TakesPart() {
			return Unsure
		}
		return Unclear
	case id.tookPartOnlyIn(e.marks()):
		return Behind
	case e.Passed && e.Empty && !id.provenSince(e.marks()):
		return Behind
	case e.Passed && e.Seconded && !skipped && id.askedAllSince(e.marks()):
		return Behind // We have taken part only in shards whose voters saw nothing of what we lack.
	case e.Passed && !skipped && !slices.ContainsFunc(e.Trail, lacksRun):
		return Behind // It only saw further into a run than did the voters that we asked.
	case e.Passed && e.Fellows == AllHeeded && e.Alone && id.MayBeAlone(e):
		return Behind // No other disk has run twice, so no shard has: see fellows.go.
	}
	return Forked
}

func (e Evidence) marks() Trail { return append(slices.Clip(e.Trail), e.Seen) }

// Lacks reports whether the disk neither lives up to a mark, nor has owned up to that.
func (id *Identity) Lacks(m Mark) bool { return id.Fails(m) && !id.Missed.has(m) }

// Owes is Lacks for the mark of one peer. Nothing was made up for with the word of one that was skipped.
func (id *Identity) Owes(peer cluster.DiskID, m Mark) bool {
	return id.Lacks(m) || id.Fails(m) && slices.Contains(id.Skipped, peer)
}

// tookPartOnlyIn reports whether a trail has the last run that took part, up to its end. A running volume may have been copied.
func (id *Identity) tookPartOnlyIn(t Trail) bool {
	for i, run := range slices.Backward(id.Runs) {
		if !run.Idle {
			return i+1 < len(id.Runs) && t.has(id.end(i))
		}
	}
	return true
}

// askedAllSince is like tookPartOnlyIn, but passes over later runs that began in doubt. No replica went on in those before it had asked all its voters.
func (id *Identity) askedAllSince(t Trail) bool {
	runs := slices.Clone(id.Runs)
	for i, run := range runs {
		runs[i].Idle = run.Idle || !run.Proven && !t.has(Mark{Disk: id.Disk, Boot: run.Boot})
	}
	return (&Identity{Disk: id.Disk, Runs: runs}).tookPartOnlyIn(t)
}

// provenSince reports whether the disk can't have gone back since the last of its runs that a trail names.
func (id *Identity) provenSince(t Trail) bool {
	for _, run := range slices.Backward(id.Runs) {
		if named := t.has(Mark{Disk: id.Disk, Boot: run.Boot}); named || !run.Proven {
			return named
		}
	}
	return true
}

// end returns the mark at which an earlier run ended.
func (id *Identity) end(i int) Mark {
	return Mark{Disk: id.Disk, Boot: id.Runs[i].Boot, Position: id.Runs[i+1].Start}
}

// Trail returns what a peer needs, beside a mark of the present run, to judge any other copy of this disk.
func (id *Identity) Trail() Trail {
	trail := slices.Clone(last(id.Missed, maxTrail/2))
	for i := 0; i < len(trail) && len(id.Skipped) == 0; i++ {
		trail[i].Position = math.MaxUint64 // The word of all voters makes up for the whole run.
	}
	ends := Trail{{}} // It is never empty.
	var idle Trail
	for i, run := range id.Runs[:len(id.Runs)-1] {
		if end := id.end(i); run.Idle {
			idle = append(idle, Mark{Boot: end.Boot, Position: end.Position})
		} else {
			ends = append(ends, end)
		}
	}
	return slices.Concat(trail, last(ends, maxTrail/2), last(idle, maxIdle))
}

// TakePart notes that the present run may vote and acknowledge, without the word of these voters' disks.
func (id *Identity) TakePart(skipped ...cluster.DiskID) {
	id.Runs = slices.Clone(id.Runs)
	id.Runs[len(id.Runs)-1].Idle = false
	for _, disk := range skipped {
		if id.Skipped = with(id.Skipped, disk); slices.Contains(id.Witnesses, disk) {
			id.GivenUp = with(id.GivenUp, disk)
		}
	}
}

func with(disks []cluster.DiskID, disk cluster.DiskID) []cluster.DiskID {
	return last(append(without(disks, disk), disk), maxRuns)
}

func without(disks []cluster.DiskID, disk cluster.DiskID) []cluster.DiskID {
	return slices.DeleteFunc(slices.Clone(disks), func(d cluster.DiskID) bool { return d == disk })
}

// TakesPart reports whether TakePart was called in the present run.
func (id *Identity) TakesPart() bool { return !id.Runs[len(id.Runs)-1].Idle }

// Readmit is for before Accept. It notes a peer that was skipped, until the replicas have made up for that.
func (id *Identity) Readmit(peer cluster.DiskID) {
	if slices.Contains(id.Skipped, peer) {
		id.Readmitted = with(id.Readmitted, peer)
	}
}

// Accept puts the disk in doubt for the verdict Unsure or Behind, after which the same evidence is sound.
func (id *Identity) Accept(v Verdict, e Evidence) {
	if id.Unproven = true; v == Behind {
		id.InDoubt, id.Cut, id.Witnesses = true, true, with(id.Witnesses, e.From)
	}
	marks := e.marks()
	for i := 0; i < len(marks) && v == Behind; i++ {
		marks[i].Disk = id.Disk // That takes in the idle runs, as another peer may have gone on by the word of one.
	}
	lacked := slices.DeleteFunc(marks, func(m Mark) bool { return !id.Lacks(m) })
	id.Missed = last(slices.Concat(id.Missed, lacked), maxRuns)
	id.Skipped = without(id.Skipped, e.From)
}

func last[S ~[]E, E any](s S, n int) S { return s[max(len(s)-n, 0):] }
