package machine

import (
	"cmp"
	"fmt"
	"regexp"
	"slices"
	"strings"

	"github.com/parcelwise/waybill/api"
)

// A restore or a recovery may undo a write that has ended, together with its claim. An older copy of the file would then
// send it again, behind the later writes of its queue. Its search can't see those if they have another stream or another home.
// So under each new lineage, and before it sends anything, the file says in each stream's record which writes have ended.
// That is a farewell. It forbids only writes that have had a result, so it can lose none.

const (
	// maxPast bounds the streams that the file remembers.
	maxPast = 16
	// After so many failed calls, or once its shard is stuck, a farewell is left to the next opening or the next lineage.
	maxMisses = 8
)

// plainWord matches any lineage that a node tells. A gateway might tell another, which must not damage the file.
var plainWord = regexp.MustCompile(`^[\w-]*`)

// past is what the machine knows of the writes that have ended.
type past struct {
	// ended has their streams, the latest last.
	ended []*stream
	// toldUnder is the lineage in which the records lack no farewell, and tellingUnder the one that the misses count for.
	// A new token starts that count anew.
	toldUnder, tellingUnder string
	// fencedUnder is the last lineage in which a shard was found fenced. Writes then wait for no farewell (overdue.go).
	fencedUnder string
}

func (m *Machine) streamPrefix() string { return m.config.Name + "/" + string(api.StreamMark) }

// Past returns a text such as "LINEAGE,7Q2M4X9B3TA:20", with no blank and no "@". The driver saves it with each commit.
func (m *Machine) Past() string {
	words := []string{plainWord.FindString(m.toldUnder)}
	for _, s := range m.ended {
		words = append(words, fmt.Sprint(s.name[len(m.streamPrefix()):], ":", s.through))
	}
	return strings.Join(words, ",")
}

// recall takes what Past has returned, and returns its streams by name.
func (m *Machine) recall(text string) map[string]*stream {
	words, streams := strings.Split(text, ","), map[string]*stream{}
	m.toldUnder = words[0]
	for _, word := range words[1:] {
		tag, through, _ := strings.Cut(word, ":")
		s := &stream{name: m.streamPrefix() + tag, through: numberOf(through)}
		m.ended, streams[s.name] = append(m.ended, s), s
	}
	return streams
}

// remember is for a write that has ended.
func (m *Machine) remember(e *entry) {
	s := e.stream
	if !strings.HasPrefix(s.name, m.streamPrefix()) {
		return
	}
	if len(m.ended) == 0 {
		m.toldUnder = cmp.Or(e.answeredUnder, m.lineage)
	}
	s.through = max(s.through, e.Number)
	if !slices.Contains(m.ended, s) {
		m.ended, s.misses = append(m.ended[max(len(m.ended)+1-maxPast, 0):], s), 0
	}
}

// owedFarewells returns the streams whose farewells must come before the next write.
func (m *Machine) owedFarewells() (owed []*stream) {
	if m.toldUnder == m.lineage {
		return nil
	}
	told := true
	for _, s := range m.ended {
		if m.tellingUnder != m.lineage {
			s.misses, s.retryAt, s.toldBelow = 0, 0, 0
		}
		if told = told && s.toldUnder == m.lineage; s.toldUnder != m.lineage && s.misses < maxMisses {
			owed = append(owed, s)
		}
	}
	if m.tellingUnder = m.lineage; told {
		m.toldUnder = m.lineage
	}
	return owed
}

// farewell lists the stream's unsettled writes up to the last that has ended, and then the number after that.
func (m *Machine) farewell(s *stream) claim {
	numbers := []int64{s.through + 1}
	if s.toldBelow != 0 {
		numbers = append(numbers, s.toldBelow)
	}
	for _, e := range m.entries {
		if e.stream == s && e.Number > s.toldBelow && e.Number < s.through {
			numbers = append(numbers, e.Number)
		}
	}
	slices.Sort(numbers)
	return claim{seq: m.nextSeq(), lineage: m.lineage, numbers: numbers[:min(len(numbers), maxItems)], farewell: true, continued: s.toldBelow != 0}
}

// farewellMade leaves the stream untold if a long backlog has filled the farewell.
func (m *Machine) farewellMade(s *stream, c claim) {
	if len(c.numbers) < maxItems || c.numbers[maxItems-1] > s.through {
		s.toldUnder = c.lineage
	} else if c.lineage == m.lineage {
		s.toldBelow, s.misses = c.numbers[maxItems-1], 0
	}
}

// heedFarewell gives up the writes that have ended in another copy of the file. One that has an id still gets that id's result.
func (m *Machine) heedFarewell(s *stream, c claim) {
	for _, e := range m.entries {
		place, listed := slices.BinarySearch(c.numbers, e.Number)
		if e.stream == s && !listed && place < len(c.numbers) && (place > 0 || !c.continued) {
			e.givenUp = true
		}
	}
}
