package server

import (
	"slices"
	"strconv"

	"github.com/go-json-experiment/json/jsontext"

	"github.com/parcelwise/waybill/api"
)

// pageEncoder writes a page of a list or of a history as JSON.
type pageEncoder struct {
	buf     []byte
	names   []string
	badText bool
}

// appendPage reports whether the page has records, and all of them are found, in UTF-8, and without events or a refusal.
func appendPage(buf []byte, page *api.RecordPage) (_ []byte, usual bool) {
	e := pageEncoder{buf: append(buf, `{"records":[`...)}
	for _, r := range page.Records {
		if r.Key == "" || !r.Found || len(r.Events) > 0 || r.Refusal != nil {
			return nil, false
		}
		e.raw(`{"key":`)
		e.text(r.Key)
		e.raw(`,"found":true`)
		encodeFields(&e, `,"counters":{`, r.Counters, e.signed)
		encodeFields(&e, `,"states":{`, r.States, e.text)
		encodeFields(&e, `,"histories":{`, r.Histories, e.unsigned)
		encodeIfSet(&e, `,"expiresAt":`, r.ExpiresAt, e.unsigned)
		e.raw("},")
	}
	e.buf[len(e.buf)-1] = ']'
	encodeIfSet(&e, `,"next":`, page.Next, e.text)
	return append(appendStamp(e.buf, page.Now, ""), '}'), len(page.Records) > 0 && !e.badText
}

// appendHistory reports whether the page has events, and all of them have a position and are in UTF-8.
func appendHistory(buf []byte, page *api.HistoryPage) (_ []byte, usual bool) {
	e := pageEncoder{buf: append(buf, `{"events":[`...)}
	for _, event := range page.GetEvents() {
		if event.GetPosition() == 0 {
			return nil, false
		}
		encodeIfSet(&e, `{"position":`, event.Position, e.unsigned)
		encodeIfSet(&e, `,"event":`, event.Event, e.text)
		encodeIfSet(&e, `,"client":`, event.Client, e.text)
		encodeIfSet(&e, `,"seq":`, event.Seq, e.unsigned)
		e.raw("},")
	}
	e.buf[len(e.buf)-1] = ']'
	encodeIfSet(&e, `,"next":`, page.GetNext(), e.unsigned)
	encodeIfSet(&e, `,"cursor":`, page.GetCursor(), e.text)
	encodeIfSet(&e, `,"now":`, page.GetNow(), e.unsigned)
	return append(e.buf, '}'), len(page.GetEvents()) > 0 && !e.badText
}

// encodeIfSet leaves out a zero or an empty text, as protojson does.
func encodeIfSet[V comparable](e *pageEncoder, opening string, v V, value func(V)) {
	if v != *new(V) {
		e.raw(opening)
		value(v)
	}
}

// encodeFields writes the fields in the order of their names, as protojson does.
func encodeFields[V any](e *pageEncoder, opening string, fields map[string]V, value func(V)) {
	if len(fields) == 0 {
		return
	}
	e.names = e.names[:0]
	for name := range fields {
		e.names = append(e.names, name)
	}
	slices.Sort(e.names)
	e.raw(opening)
	for _, name := range e.names {
		e.text(name)
		e.raw(":")
		value(fields[name])
		e.raw(",")
	}
	e.buf[len(e.buf)-1] = '}'
}

func (e *pageEncoder) raw(json string) { e.buf = append(e.buf, json...) }

func (e *pageEncoder) text(text string) {
	var err error
	e.buf, err = jsontext.AppendQuote(e.buf, text)
	e.badText = e.badText || err != nil
}

func (e *pageEncoder) signed(n int64) {
	e.buf = append(strconv.AppendInt(append(e.buf, '"'), n, 10), '"')
}

func (e *pageEncoder) unsigned(n uint64) {
	e.buf = append(strconv.AppendUint(append(e.buf, '"'), n, 10), '"')
}
