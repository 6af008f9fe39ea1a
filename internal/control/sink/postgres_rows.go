package sink

import (
	"bytes"
	"encoding/binary"
	"regexp"

	"github.com/parcelwise/waybill/api"
)

// rows reads as a page in the binary format of COPY. By way of pgx's own CopyFrom, a row takes longer to encode than PostgreSQL takes to store it.
type rows struct {
	lineage string
	// left has the changes that are still to be put into out.
	left []*api.Change
	out  bytes.Buffer

	row, text []byte
	hasNUL    bool
}

const (
	copyHeader = "PGCOPY\n\xff\r\n\x00" + "\x00\x00\x00\x00" + "\x00\x00\x00\x00"
	null       = "\xff\xff\xff\xff"
	// PostgreSQL counts microseconds from the year 2000.
	postgresEpoch = 946_684_800_000_000
)

var order = binary.BigEndian

func newRows(page *api.ChangePage) *rows {
	r := &rows{lineage: page.Lineage, left: page.Changes}
	r.out.WriteString(copyHeader)
	return r
}

func (r *rows) Read(p []byte) (int, error) {
	for ; len(r.left) > 0 && r.out.Len() < len(p); r.left = r.left[1:] {
		r.encode(r.left[0])
		if r.out.Write(r.row); len(r.left) == 1 {
			r.out.WriteString("\xff\xff")
		}
	}
	return r.out.Read(p)
}

// encode follows the columns of copyChanges.
func (r *rows) encode(c *api.Change) {
	const columns = 12
	r.row, r.hasNUL = order.AppendUint16(r.row[:0], columns), false
	r.addText(r.lineage)
	r.row = order.AppendUint32(order.AppendUint32(r.row, 4), c.Shard)
	r.addBigint(c.Position)
	r.addBigint(c.Time - postgresEpoch)
	r.addText(c.Key)
	r.addText(api.Change_Kind_name[int32(c.Kind)])
	if c.Client != "" {
		r.addText(c.Client)
		r.addBigint(c.Seq)
		r.addJSON(c.AppendOpsJSON)
		r.addJSON(c.AppendResultsJSON)
	} else {
		r.row = append(r.row, null+null+null+null...)
	}
	if c.Record != nil {
		r.addJSON(c.Record.AppendJSON)
	} else {
		r.row = append(r.row, null...)
	}
	// PostgreSQL has no NUL in any text. It has become U+FFFD, so the change is also kept as it was.
	if r.hasNUL {
		r.add(c.AppendJSON(nil))
	} else {
		r.row = append(r.row, null...)
	}
}

func (r *rows) add(value []byte) {
	r.row = append(order.AppendUint32(r.row, uint32(len(value))), value...)
}

func (r *rows) addBigint(n uint64) { r.row = order.AppendUint64(order.AppendUint32(r.row, 8), n) }

func (r *rows) addText(text string) {
	if r.text = append(r.text[:0], text...); bytes.IndexByte(r.text, 0) >= 0 {
		r.text, r.hasNUL = bytes.ReplaceAll(r.text, []byte{0}, []byte("\uFFFD")), true
	}
	r.add(r.text)
}

// escapes matches those in JSON that could be taken for a NUL's.
var escapes = regexp.MustCompile(`\\\\|\\u0000`)

func (r *rows) addJSON(appendTo func([]byte) []byte) {
	const jsonbVersion = 1
	if r.text = appendTo(append(r.text[:0], jsonbVersion)); bytes.Contains(r.text, []byte(`\u0000`)) {
		r.text = escapes.ReplaceAllFunc(r.text, func(escape []byte) []byte {
			if escape[1] == '\\' {
				return escape
			}
			r.hasNUL = true
			return []byte("\uFFFD")
		})
	}
	r.add(r.text)
}
