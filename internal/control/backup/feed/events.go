package feed

import (
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"

	"github.com/go-json-experiment/json/jsontext"

	"github.com/parcelwise/waybill/api"
	"github.com/parcelwise/waybill/internal/model/record"
	"github.com/parcelwise/waybill/internal/storage/state"
)

// fragmentSize is about the most of a line that a node holds at once.
const fragmentSize = 64 << 10

// AddEvents gives send a record's line with its events, as POST /v1/records has them, and a line break.
// A long line comes in several fragments. Every history has a page, which is empty if all its events are trimmed.
// The line also has the digest of each history that an import has yet to finish. A page lists as lost the positions
// after its first event that have none, so that an import can tell those from lines that were cut by hand.
func AddEvents(line, head []byte, events state.EventWalk, send func(fragment []byte) error) error {
	lacking := record.Read(head).Histories
	if len(lacking) == 0 {
		return send(append(line, '\n'))
	}
	line = line[:len(line)-1]
	if unfinished := record.Unfinished(head); len(unfinished) > 0 {
		line = append(line, `,"unfinished":{`...)
		for _, h := range unfinished {
			line = fmt.Appendf(quote(line, string(h.Field)), `:{"digest":"%d"},`, h.Digest)
		}
		line[len(line)-1] = '}'
	}
	line = append(line, `,"events":{`...)
	// Field is the history whose page is open, and next the position that is due there. End comes before each page but the first.
	var field, end string
	var next, length uint64
	var lost []byte
	noteGap := func(before uint64) {
		if next < before {
			lost = fmt.Appendf(lost, `{"first":"%d","last":"%d"},`, next, before-1)
		}
	}
	closePage := func() {
		if field == "" {
			return
		}
		if noteGap(length + 1); len(lost) > 0 {
			line = append(append(line, `],"lost":[`...), lost[:len(lost)-1]...)
		}
		line, lost, end = append(line, "]}"...), nil, ","
	}
	err := events(func(of string, e *api.Event) (err error) {
		if of == field {
			line = append(line, ',')
			noteGap(e.Position)
		} else {
			closePage()
			line = append(quote(append(line, end...), of), `:{"events":[`...)
			field, length = strings.Clone(of), lacking[of]
			delete(lacking, field)
		}
		next = e.Position + 1
		line = strconv.AppendUint(append(line, `{"position":"`...), e.Position, 10)
		line = quote(append(quote(append(line, `","event":`...), e.Event), `,"client":`...), e.Client)
		if line = append(strconv.AppendUint(append(line, `,"seq":"`...), e.Seq, 10), `"}`...); len(line) >= fragmentSize {
			err, line = send(line), line[:0]
		}
		return err
	})
	if err != nil {
		return err
	}
	closePage()
	for _, field := range slices.Sorted(maps.Keys(lacking)) {
		line, end = append(quote(append(line, end...), field), ":{}"...), ","
	}
	return send(append(line, "}}\n"...))
}

func quote(buf []byte, text string) []byte {
	buf, _ = jsontext.AppendQuote(buf, text) // All texts were checked to be UTF-8 when they were written.
	return buf
}
