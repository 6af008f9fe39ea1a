package compact

import (
	"encoding/binary"
	"slices"
)

// A template is a shape that is laid out for checking bytes against it with few branches. Its number is 0 if there is none.
type template struct {
	number, firstStep uint16
	// leading has a bit for each of opClient, opSeq and opDeadline that begins the shape. Days is the argument of the last.
	leading, days byte
}

const (
	leadingClient = 1 << iota
	leadingSeq
	leadingDeadline
)

// A step is a run, and the operation that follows it.
type step struct {
	run uint16
	op  byte
	// end is set in a template's last step, to the argument of its opEnd plus 1.
	end byte
}

// noOperation is for a step that only has a run.
const noOperation = opValue

// A run stands for neighbouring literals and holes, whose bytes lie at fixed offsets. Shapes that have equal runs share them.
type run struct {
	// The masks pick the bytes that are literal.
	words [runSize / fixedSize]struct{ bytes, mask uint64 }
	// The bytes of the values go to the coding and to their registers. Those of the checks must equal their registers'.
	values, checks holes
	// timeEnd, unless it is 0, is the offset of an opTime.
	size, timeEnd byte
	_             [64 - 2 - 2*(1+3*runHoles)]byte // A run fills three lines of the cache.
}

const runSize, runHoles = 64, 8

// Slack is how many bytes beyond an entry the encoder reads, and ignores. It first copies an entry that lacks that spare capacity.
const Slack = runSize + fixedSize

// A hole is up to eight bytes of a run.
type hole struct{ at, size, register byte }

type holes struct {
	count byte
	list  [runHoles]hole
}

// Each repeatable value has two registers, as a varint may have ten bytes. These follow those.
const (
	fixedDeadline = 2*maxRepeatable + iota
	varintDeadline
	spareRegister
)

// templates has the parts of an encoder's templates.
type templates struct {
	// byShape is indexed by a shape's number.
	byShape [1 + maxNames]struct {
		template
		tried bool
	}
	steps []step
	runs  []run
	// numbers has the index of each run.
	numbers map[run]uint16

	registers [256]uint64
}

// These bound the templates' memory. Any further shapes are found the slow way.
const maxRuns, maxSteps = 1024, 16 << 10

func (ts *templates) reset() {
	if ts.numbers == nil {
		ts.numbers = make(map[run]uint16)
	}
	clear(ts.numbers)
	clear(ts.byShape[:])
	ts.steps, ts.runs = ts.steps[:0], ts.runs[:0]
}

// of returns the template of a shape of the dictionary.
func (ts *templates) of(number int, shape []byte) template {
	known := &ts.byShape[number]
	if first := len(ts.steps); !known.tried && first < maxSteps && len(ts.runs) < maxRuns {
		known.tried = true
		if t := (template{number: uint16(number), firstStep: uint16(first)}); ts.layOut(&t, shape) {
			known.template = t
		} else {
			ts.steps = ts.steps[:first]
		}
	}
	return known.template
}

// layOut adds a template's steps. It refuses a shape that has an opBytes, as nothing shows where those bytes end.
func (ts *templates) layOut(t *template, shape []byte) (ok bool) {
	for bit, op := range [...]byte{opClient, opSeq, opDeadline} {
		if shape[0] == 0 && shape[1] == op {
			t.leading, t.days, shape = t.leading|1<<bit, shape[2], shape[3:]
		}
	}
	var (
		r      run
		sizes  [maxRepeatable]int
		values int
	)
	endRun := func(op byte) {
		ts.steps, r = append(ts.steps, step{run: ts.share(&r), op: op}), run{}
	}
	addHole := func(to *holes, size int, register byte) {
		if r.size >= runSize || to.count == runHoles {
			endRun(noOperation)
		}
		to.list[to.count], to.count, r.size = hole{r.size, byte(size), register}, to.count+1, r.size+byte(size)
	}
	addValue := func(to *holes, size int, value int) {
		for part := 0; size > 0; part, size = part+1, size-fixedSize {
			register := byte(spareRegister)
			if value < maxRepeatable {
				register = byte(2*value + part)
			}
			addHole(to, min(size, fixedSize), register)
		}
	}
	for {
		size := int(shape[0])
		op, argument := shape[size+1], shape[size+2]
		for _, b := range shape[1 : size+1] {
			if r.size >= runSize {
				endRun(noOperation)
			}
			w, shift := &r.words[r.size/fixedSize], r.size%fixedSize*8
			w.bytes, w.mask, r.size = w.bytes|uint64(b)<<shift, w.mask|0xff<<shift, r.size+1
		}
		switch shape = shape[size+3:]; {
		case op == opValue && argument <= 2*fixedSize:
			if addValue(&r.values, int(argument), values); values < maxRepeatable {
				sizes[values], values = int(argument), values+1
			}
		case op == opAgain:
			addValue(&r.checks, sizes[argument], int(argument))
		case op == opDeadlineFixed && t.leading&leadingDeadline != 0:
			addHole(&r.checks, fixedSize, fixedDeadline)
		case op == opDeadlineVarint && t.leading&leadingDeadline != 0:
			addHole(&r.checks, fixedSize, varintDeadline)
		case op == opTime && r.size >= fixedSize:
			r.timeEnd = r.size
		case op == opText || op == opKey:
			endRun(op)
		case op == opEnd:
			if r.size > 0 || len(ts.steps) == int(t.firstStep) {
				endRun(noOperation)
			}
			ts.steps[len(ts.steps)-1].end = argument + 1
			return true
		default:
			return false
		}
	}
}

// share returns the index of a run, which it adds unless there is an equal one.
func (ts *templates) share(r *run) uint16 {
	number, ok := ts.numbers[*r]
	if !ok {
		number, ts.runs = uint16(len(ts.runs)), append(ts.runs, *r)
		ts.numbers[*r] = number
	}
	return number
}

func load(in []byte, at int) uint64 { return binary.LittleEndian.Uint64(in[at : at+fixedSize]) }

// match reports whether in begins with a run's bytes. It puts their values in out, and returns the size of those.
func (ts *templates) match(out, in *[Slack]byte, r *run) (size int, ok bool) {
	w := &r.words
	differ := (load(in[:], 0)^w[0].bytes)&w[0].mask | (load(in[:], 8)^w[1].bytes)&w[1].mask |
		(load(in[:], 16)^w[2].bytes)&w[2].mask | (load(in[:], 24)^w[3].bytes)&w[3].mask |
		(load(in[:], 32)^w[4].bytes)&w[4].mask | (load(in[:], 40)^w[5].bytes)&w[5].mask |
		(load(in[:], 48)^w[6].bytes)&w[6].mask | (load(in[:], 56)^w[7].bytes)&w[7].mask
	for i := range r.values.count {
		h := &r.values.list[i%runHoles]
		value := load(in[:], int(h.at%runSize))
		ts.registers[h.register] = value
		binary.LittleEndian.PutUint64(out[size&(runSize-1):], value)
		size += int(h.size)
	}
	for i := range r.checks.count {
		h := &r.checks.list[i%runHoles]
		differ |= (load(in[:], int(h.at%runSize)) ^ ts.registers[h.register]) << (-8 * int(h.size) & 63)
	}
	return size, differ == 0
}

// follow is the reverse of Dictionary.DecodePart, for one shape. It writes nothing unless all the shape's bytes match, though it may give numbers to names.
func (e *Encoder) follow(g *guess, deadline uint64) bool {
	ts, in, at, time, out := &e.templates, e.entry, e.done, e.time, appendNumber(e.out, int(g.number))
	if g.leading&leadingClient != 0 {
		from, to := shortStringAt(in, at)
		if to > len(in) {
			return false
		}
		out, at = e.AppendClient(out, in[from:to]), to
	}
	if g.leading&leadingSeq != 0 {
		if len(in)-at < fixedSize {
			return false
		}
		out, at = appendSeq(out, in[at:], time), at+seqSize
	}
	if g.leading&leadingDeadline != 0 {
		if !isUsual(deadline) || daysTo(deadline, time) != uint64(g.days) {
			return false
		}
		out = AppendDistance(out, time+uint64(g.days)*day, deadline)
		ts.registers[fixedDeadline], ts.registers[varintDeadline] = deadline, spread(deadline)|continued>>8
	}
	for next := int(g.firstStep); ; next++ {
		s := ts.steps[next]
		r, end := &ts.runs[s.run], len(out)
		out = slices.Grow(out, Slack)
		size, ok := ts.match((*[Slack]byte)(out[end:end+Slack]), (*[Slack]byte)(in[at:at+Slack]), r)
		if !ok || int(r.size) > len(in)-at {
			return false
		}
		if r.timeEnd != 0 {
			time = load(in, at+int(r.timeEnd)-fixedSize)
		}
		if out, at = out[:end+size], at+int(r.size); s.op != noOperation {
			from, to := shortStringAt(in, at)
			switch {
			case to > len(in):
				return false
			case s.op == opText:
				out = append(out, in[at:to]...)
			default:
				out = e.appendKey(out, in[from:cap(in)], to-from, &g.prefix)
			}
			at = to
		}
		if s.end != 0 {
			if int(s.end-1) != min(len(in)-at, 1) {
				return false
			}
			e.out, e.done, e.time = out, at, time
			return true
		}
	}
}

// isUsual reports whether a deadline's varint has eight bytes, which holds from the year 1988 to 4253. Templates take no other.
func isUsual(deadline uint64) bool { return 1<<49 <= deadline && deadline < 1<<56 }
