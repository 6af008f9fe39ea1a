package api

import (
	"maps"
	"slices"
	"strconv"

	"github.com/go-json-experiment/json/jsontext"
)

// These append what protojson makes of a change and its parts, at a tenth of its cost. Unlike that, they
// leave out no field of an operation, nor shard 0. All texts were checked to be UTF-8 when they were written.

// AppendJSON appends the change as one line, without its end.
func (c *Change) AppendJSON(buf []byte) []byte {
	buf = strconv.AppendUint(append(buf, `{"shard":`...), uint64(c.Shard), 10)
	buf = jsonUint(jsonUint(buf, `,"position":`, c.Position), `,"time":`, c.Time)
	buf = jsonText(buf, `,"key":`, c.Key)
	if c.Kind != Change_WRITE {
		buf = jsonText(buf, `,"kind":`, c.Kind.String())
	}
	if c.Client != "" {
		buf = jsonUint(jsonText(buf, `,"client":`, c.Client), `,"seq":`, c.Seq)
		buf = c.AppendOpsJSON(append(buf, `,"ops":`...))
		buf = c.AppendResultsJSON(append(buf, `,"results":`...))
	}
	if c.Record != nil {
		buf = c.Record.AppendJSON(append(buf, `,"record":`...))
	}
	return append(buf, '}')
}

// AppendOpsJSON appends the list of the change's operations.
func (c *Change) AppendOpsJSON(buf []byte) []byte {
	buf = append(buf, '[')
	for _, op := range c.Ops {
		switch op := op.Op.(type) {
		case *Op_Add:
			buf = jsonInt(jsonText(buf, `{"add":{"field":`, op.Add.Field), `,"amount":`, op.Add.Amount)
			if op.Add.Min != nil {
				buf = jsonInt(buf, `,"min":`, *op.Add.Min)
			}
			if op.Add.Max != nil {
				buf = jsonInt(buf, `,"max":`, *op.Add.Max)
			}
		case *Op_Append:
			buf = jsonText(jsonText(buf, `{"append":{"field":`, op.Append.Field), `,"event":`, op.Append.Event)
		case *Op_Move:
			buf = jsonText(jsonText(jsonText(buf, `{"move":{"field":`, op.Move.Field), `,"from":`, op.Move.From), `,"to":`, op.Move.To)
		case *Op_Set:
			buf = jsonText(jsonText(buf, `{"set":{"field":`, op.Set.Field), `,"to":`, op.Set.To)
		case *Op_Trim:
			buf = jsonUint(jsonText(buf, `{"trim":{"field":`, op.Trim.Field), `,"before":`, op.Trim.Before)
		case *Op_Delete:
			buf = jsonText(buf, `{"delete":{"field":`, op.Delete.Field)
		case *Op_Expire:
			buf = strconv.AppendUint(append(buf, `{"expire":{"ttlSeconds":`...), uint64(op.Expire.TtlSeconds), 10)
		}
		buf = append(buf, "}},"...)
	}
	return jsonEnd(buf, ']')
}

// AppendResultsJSON appends the list of the change's results.
func (c *Change) AppendResultsJSON(buf []byte) []byte {
	buf = append(buf, '[')
	for _, result := range c.Results {
		switch r := result.Result.(type) {
		case *Result_Total:
			buf = jsonInt(buf, `{"total":`, r.Total)
		case *Result_Position:
			buf = jsonUint(buf, `{"position":`, r.Position)
		case *Result_State:
			buf = jsonText(buf, `{"state":`, r.State)
		case *Result_ExpiresAt:
			buf = jsonUint(buf, `{"expiresAt":`, r.ExpiresAt)
		case *Result_First:
			buf = jsonUint(buf, `{"first":`, r.First)
		case *Result_Existed:
			buf = strconv.AppendBool(append(buf, `{"existed":`...), r.Existed)
		}
		buf = append(buf, "},"...)
	}
	return jsonEnd(buf, ']')
}

// AppendJSON appends the record.
func (r *Record) AppendJSON(buf []byte) []byte {
	buf = jsonMap(append(buf, '{'), `"counters":{`, r.Counters, jsonInt)
	buf = jsonMap(buf, `"states":{`, r.States, jsonText)
	buf = jsonMap(buf, `"histories":{`, r.Histories, jsonUint)
	if r.ExpiresAt != 0 {
		buf = jsonUint(buf, `"expiresAt":`, r.ExpiresAt)
	}
	return jsonEnd(buf, '}')
}

func jsonMap[V any](buf []byte, before string, values map[string]V, value func([]byte, string, V) []byte) []byte {
	if len(values) == 0 {
		return buf
	}
	buf = append(buf, before...)
	for _, name := range slices.Sorted(maps.Keys(values)) {
		buf = append(value(jsonText(buf, "", name), ":", values[name]), ',')
	}
	return append(jsonEnd(buf, '}'), ',')
}

func jsonText(buf []byte, before, text string) []byte {
	buf, _ = jsontext.AppendQuote(append(buf, before...), text)
	return buf
}

func jsonUint(buf []byte, before string, n uint64) []byte {
	return append(strconv.AppendUint(append(append(buf, before...), '"'), n, 10), '"')
}

func jsonInt(buf []byte, before string, n int64) []byte {
	return append(strconv.AppendInt(append(append(buf, before...), '"'), n, 10), '"')
}

// jsonEnd closes a list or an object, whose last item may have a comma after it.
func jsonEnd(buf []byte, bracket byte) []byte {
	if buf[len(buf)-1] == ',' {
		buf = buf[:len(buf)-1]
	}
	return append(buf, bracket)
}
