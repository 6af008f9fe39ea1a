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
// The line also has the digest of each history that an import has yet to finish.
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
	// Field is the history whose page is open, and end closes that page if another follows.
	var field, end string
	err := events(func(of string, e *api.Event) (err error) {
		if of == field {
			line = append(line, ',')
		} else {
			line = append(quote(append(line, end...), of), `:{"events":[`...)
			field, end = strings.Clone(of), "]},"
			delete(lacking, field)
		}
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
	for _, field := range slices.Sorted(maps.Keys(lacking)) {
		line, end = append(quote(append(line, end...), field), ":{"...), "},"
	}
	return send(append(append(line, strings.TrimSuffix(end, ",")...), "}}\n"...))
}

func quote(buf []byte, text string) []byte {
	buf, _ = jsontext.AppendQuote(buf, text) // All texts were checked to be UTF-8 when they were written.
	return buf
}
