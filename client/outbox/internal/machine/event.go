package machine

import (
	"fmt"
	"strconv"
	"strings"
)

// claim is an event in a stream's record, such as "K7Q2M4X9B3TA 1799070000123456 LINEAGE 1-16,20". The writes' ids count up from seq.
type claim struct {
	tag     string
	seq     int64
	lineage string
	numbers []int64
	// A farewell gives no ids. It says that the writes below its last number have ended, apart from those that it lists.
	farewell bool
	// A farewell that goes on from the one before says nothing of the writes below its first number.
	continued bool
}

// farewellWord ends a farewell. Libraries that do not know it take the event for a claim of no writes.
const farewellWord, continuedWord = " farewell", " continued"

// noMoreIDs stands for the lineage in a claim that gives its writes up.
const noMoreIDs = "expired"

func (c claim) String() string {
	var ranges []string
	for i := 0; i < len(c.numbers); i++ {
		first := c.numbers[i]
		for i+1 < len(c.numbers) && c.numbers[i+1] == c.numbers[i]+1 {
			i++
		}
		if first == c.numbers[i] {
			ranges = append(ranges, fmt.Sprint(first))
		} else {
			ranges = append(ranges, fmt.Sprint(first, "-", c.numbers[i]))
		}
	}
	event := fmt.Sprintf("%s %d %s %s", c.tag, c.seq, c.lineage, strings.Join(ranges, ","))
	if c.farewell {
		event += farewellWord
	}
	if c.continued {
		event += continuedWord
	}
	return event
}

// parseClaim returns a claim of no writes if no outbox wrote the event.
func parseClaim(event string) claim {
	event, continued := strings.CutSuffix(event, continuedWord)
	event, farewell := strings.CutSuffix(event, farewellWord)
	words := strings.Split(event, " ")
	empty := claim{tag: words[0]}
	if len(words) != 4 || numberOf(words[1]) == 0 {
		return empty
	}
	c := claim{tag: words[0], seq: numberOf(words[1]), lineage: words[2], farewell: farewell, continued: continued}
	for _, text := range strings.Split(words[3], ",") {
		ends := strings.Split(text, "-")
		first, last := numberOf(ends[0]), numberOf(ends[len(ends)-1])
		if first == 0 || last < first || int64(len(c.numbers))+last-first >= maxItems {
			return empty
		}
		for number := first; number <= last; number++ {
			c.numbers = append(c.numbers, number)
		}
	}
	return c
}

// numberOf returns 0 unless text is all digits, and under 2^53.
func numberOf(text string) int64 {
	number, err := strconv.ParseUint(text, 10, 53)
	if err != nil {
		return 0
	}
	return int64(number)
}
