package server

import (
	"bytes"
	"encoding/json"
	"strconv"

	"github.com/go-json-experiment/json/jsontext"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	"github.com/parcelwise/waybill/api"
)

// appendJSON appends what protojson makes of a message, without spaces. The usual answers to writes, and pages of lists and of histories, are made by hand, for speed.
func appendJSON(buf []byte, message proto.Message) ([]byte, error) {
	switch m := message.(type) {
	case *api.AnswerBatch:
		if len(m.Answers) > 0 {
			return appendAnswers(buf, m)
		}
	case *api.RecordPage:
		if whole, usual := appendPage(buf, m); usual {
			return whole, nil
		}
	case *api.HistoryPage:
		if whole, usual := appendHistory(buf, m); usual {
			return whole, nil
		}
	case *api.Answer:
		if whole, usual := appendApplied(buf, m); usual {
			return whole, nil
		}
	}
	// Shard 0 is a shard like any other, and should be seen.
	_, isRoute := message.(*api.Route)
	loose, err := protojson.MarshalOptions{EmitDefaultValues: isRoute}.Marshal(message)
	if err != nil {
		return nil, err
	}
	compact := bytes.NewBuffer(buf)
	err = json.Compact(compact, loose) // protojson varies its spaces on purpose.
	return compact.Bytes(), err
}

func appendAnswers(buf []byte, batch *api.AnswerBatch) (_ []byte, err error) {
	buf = append(buf, `{"answers":[`...)
	for _, answer := range batch.Answers {
		if buf, err = appendJSON(buf, answer); err != nil {
			return nil, err
		}
		buf = append(buf, ',')
	}
	buf[len(buf)-1] = ']'
	buf = appendStamp(buf, batch.Now, batch.Lineage)
	return append(strconv.AppendUint(append(buf, `,"shards":`...), uint64(batch.Shards), 10), '}'), nil
}

// appendApplied reports whether the answer is an APPLIED with only totals, positions and states, and no parts.
func appendApplied(buf []byte, answer *api.Answer) (_ []byte, usual bool) {
	if answer.Outcome != api.Outcome_APPLIED || len(answer.Results) == 0 || len(answer.With) > 0 {
		return nil, false
	}
	buf = append(buf, `{"outcome":"APPLIED","results":[`...)
	for _, result := range answer.Results {
		switch r := result.Result.(type) {
		case *api.Result_Total:
			buf = append(strconv.AppendInt(append(buf, `{"total":"`...), r.Total, 10), '"')
		case *api.Result_Position:
			buf = append(strconv.AppendUint(append(buf, `{"position":"`...), r.Position, 10), '"')
		case *api.Result_State:
			buf, _ = jsontext.AppendQuote(append(buf, `{"state":`...), r.State) // Every state was checked to be UTF-8.
		default:
			return nil, false
		}
		buf = append(buf, "},"...)
	}
	buf[len(buf)-1] = ']'
	return append(appendStamp(buf, answer.Now, answer.Lineage), '}'), true
}

// appendStamp relies on a lineage needing no escapes.
func appendStamp(buf []byte, now uint64, lineage string) []byte {
	if now != 0 {
		buf = append(strconv.AppendUint(append(buf, `,"now":"`...), now, 10), '"')
	}
	if lineage != "" {
		buf = append(append(append(buf, `,"lineage":"`...), lineage...), '"')
	}
	return buf
}
