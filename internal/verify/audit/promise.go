package audit

import "fmt"

// Promise is one thing that a client may rely on.
type Promise int

// The promises. Each is checked by the file named beside it.
const (
	Saved         Promise = iota // chain.go, balance.go, pages.go
	Once                         // chain.go, balance.go, pages.go
	SameAnswer                   // write.go
	NeverApplied                 // chain.go, pages.go
	IDBound                      // write.go
	KeyOrder                     // chain.go
	ShardOrder                   // order.go
	FollowUpsOnce                // followups.go
	FollowUpOrder                // followups.go
	FreshReads                   // chain.go
	StaleReads                   // chain.go, balance.go, pages.go
	Atomic                       // atomic.go
	Linearizable                 // linear.go, chain.go
	Edits                        // edits.go
	WindowKept                   // window.go
	WindowClosed                 // window.go
	LookUp                       // window.go
	WellFormed                   // form.go
	BoundedWait                  // waits.go
	promiseCount
)

var promises = [promiseCount]struct{ name, text, cases string }{
	Saved:         {"saved", "An acknowledged write is never lost", "acknowledged writes read back later"},
	Once:          {"once", "An id applies at most once, and nothing else changes a record", "applied ids sent more than once, and read back"},
	SameAnswer:    {"same-answer", "Every retry, cancel and look-up gives the original result", "final answers after an id's first"},
	NeverApplied:  {"not-applied", "A write that was refused for good never shows up", "such writes whose key was read later"},
	IDBound:       {"id-bound", "An id reused with other content is INVALID", "ids sent with two contents"},
	KeyOrder:      {"key-order", "A client's writes to a key apply in issue order", "pairs of one client's writes to a field"},
	ShardOrder:    {"shard-order", "A client's writes to a shard apply in issue order", "pairs in flight together, or sent out of order"},
	FollowUpsOnce: {"follow-ups", "Each follow-up of an applied write applies once, and no other does", "those of settled writes whose records were read in the end"},
	FollowUpOrder: {"follow-up-order", "Follow-ups from one shard to another keep the order of their writes", "pairs in one history whose writes did not overlap"},
	FreshReads:    {"fresh-reads", "A read reflects every write acknowledged before it", "reads that followed an acknowledged write"},
	StaleReads:    {"stale-reads", "One with max_stale reflects every write acknowledged over that long before it", "such reads that followed an acknowledged write by that long"},
	Atomic:        {"atomic", "A write's operations apply all or not at all", "reads of fields that are written together"},
	Linearizable:  {"linearizable", "Each key behaves as one copy, conditions included", "operations that Porcupine ordered"},
	Edits:         {"edits", "So does a key with set, trim or delete, down to its events", "operations on such keys that Porcupine ordered"},
	WindowKept:    {"window-kept", "No id is EXPIRED inside the window", "answered retries inside the window"},
	WindowClosed:  {"window-closed", "From 1.2 windows on, a retry gets only EXPIRED", "answered retries that old"},
	LookUp:        {"look-up", "A settled outcome can be looked up while it is kept", "answered look-ups of settled ids"},
	WellFormed:    {"well-formed", "Every answer has the documented form", "answers"},
	BoundedWait:   {"bounded-wait", "A write on a clean link gets a final answer within 10 s", "such writes"},
}

func (p Promise) String() string { return promises[p].name }

const maxExamples = 3

// Verdict is what a trace shows about one promise.
type Verdict struct {
	Promise string `json:"promise"`
	Text    string `json:"text"`
	// Cases counts what could have broken the promise, and CasesAre says what one is.
	Cases    int64  `json:"cases"`
	CasesAre string `json:"cases_are"`
	// AcrossFaults counts the cases that spanned part of a fault.
	AcrossFaults int64     `json:"across_faults"`
	Violations   int64     `json:"violations"`
	Examples     []Example `json:"examples,omitempty"`
	// NotJudged is set by a caller who knows that the promise's conditions did not hold.
	NotJudged bool `json:"not_judged,omitempty"`
}

// Example is one violation, with the lines of the trace that show it.
type Example struct {
	Summary  string   `json:"summary"`
	Evidence []string `json:"evidence"`
}

// Status is "BROKEN", "kept", "not exercised" or "not judged".
func (v *Verdict) Status() string {
	switch {
	case v.NotJudged:
		return "not judged"
	case v.Violations > 0:
		return "BROKEN"
	case v.Cases > 0:
		return "kept"
	}
	return "not exercised"
}

// Counts says how much the audit saw, and what it could not check.
type Counts struct {
	Exchanges int64 `json:"exchanges"`
	Keys      int64 `json:"keys"`
	Writes    int64 `json:"writes"`
	Applied   int64 `json:"applied"`
	Refused   int64 `json:"refused"`
	// Open writes never got a final answer, so either outcome is accepted for them.
	Open int64 `json:"open"`
	// Unread writes were acknowledged, but no later read vouches for them.
	Unread int64 `json:"unread"`
	// Undecided keys were given to Porcupine, which ran out of time.
	Undecided int64 `json:"undecided"`
	// Mixed keys had both writes and follow-ups, whose effects are not checked.
	Mixed int64 `json:"mixed,omitempty"`
	// Expired writes were not read back before their records' time was up.
	Expired int64 `json:"expired,omitempty"`
	// Reborn keys had a write that may have come after an expiry, so their effects are not checked.
	Reborn int64 `json:"reborn,omitempty"`
}

// tally is one worker's share of the findings.
type tally struct {
	verdicts [promiseCount]Verdict
	counts   Counts
	faults   faultSpans
}

// tested counts a case that spanned the given times.
func (t *tally) tested(p Promise, from, to micros) {
	t.verdicts[p].Cases++
	if t.faults.touch(from, to) {
		t.verdicts[p].AcrossFaults++
	}
}

func (t *tally) broke(p Promise, evidence []*exchange, format string, args ...any) {
	v := &t.verdicts[p]
	v.Violations++
	if len(v.Examples) == maxExamples {
		return
	}
	example := Example{Summary: fmt.Sprintf(format, args...)}
	for _, x := range evidence {
		if x != nil {
			example.Evidence = append(example.Evidence, x.String())
		}
	}
	v.Examples = append(v.Examples, example)
}

func shown(evidence ...*exchange) []*exchange { return evidence }

func (t *tally) merge(other *tally) {
	for p := range t.verdicts {
		v, o := &t.verdicts[p], &other.verdicts[p]
		v.Cases += o.Cases
		v.AcrossFaults += o.AcrossFaults
		v.Violations += o.Violations
		v.Examples = append(v.Examples, o.Examples...)
		v.Examples = v.Examples[:min(len(v.Examples), maxExamples)]
	}
	c, o := &t.counts, other.counts
	c.Exchanges += o.Exchanges
	c.Keys += o.Keys
	c.Writes += o.Writes
	c.Applied += o.Applied
	c.Refused += o.Refused
	c.Open += o.Open
	c.Unread += o.Unread
	c.Undecided += o.Undecided
	c.Mixed += o.Mixed
	c.Expired += o.Expired
	c.Reborn += o.Reborn
}
