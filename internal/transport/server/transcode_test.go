package server

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/protojson"

	"github.com/parcelwise/waybill/api"
	"github.com/parcelwise/waybill/internal/model/call"
)

const everyOp = `{"then":[{"ops":[{"add":{"amount":-5,"field":"f"}}],"key":"o"}],"client":"c\u00e9\n","seq":"1799070000123456","after":0,"key":"k","ops":[
 {"move":{"to":"b","from":"","field":"s"}},{"add":{"field":"f","max":"9223372036854775807","min":0}},{"append":{"field":"h","event":"\ud83d\ude00 é"}},
 {"set":{"field":"t"}},{"trim":{"field":"h","before":18446744073709551615}},{"delete":{"field":"x"}},{"expire":{"ttlSeconds":7}}],"lineage":"AAAAAAAAAAE"}`

// FuzzTranscode holds the quick way to protojson: a write that differed would turn a retry by another way into a reused id.
func FuzzTranscode(f *testing.F) {
	f.Add(everyOp)
	f.Add(strings.Replace(everyOp, "é", strings.Repeat("x", 20000), 1))
	for _, value := range []string{`"+7"`, `"007"`, `-0`, `"-"`, `""`, `" 7"`, `"1_0"`, `7.0`, `1e3`, `null`, `true`, `{}`, `[7]`, `9223372036854775808`, `7,"amount":8`, `7},"set":{"field":"f"`} {
		f.Add(strings.Replace(goodWrite, `"4000"`, value, 1))
	}
	for _, value := range []string{`"\ud800"`, "\"\xff\"", `7`, `"k","ops":[]`, `"k","key":"k"`} {
		f.Add(strings.Replace(goodWrite, `"k"`, value, 1))
	}
	f.Fuzz(func(t *testing.T, text string) {
		got, refusal := checked(decodeWrite([]byte(text)))
		want, wantRefusal := checked(decodeAnyWrite([]byte(text)))
		require.Equal(t, wantRefusal.GetOutcome(), refusal.GetOutcome())
		require.True(t, refusal != nil || want.EqualVT(got))
	})
}

func TestOrdinaryJSONBecomesAPlainWrite(t *testing.T) {
	for text, plain := range map[string]bool{goodWrite: true, everyOp: false, everyOp[:strings.Index(everyOp, ",\n {\"set")] + "]}": true} {
		tr := newTranscoder([]byte(text))
		require.True(t, tr.read(ofWrites.shape) && tr.atEnd())
		require.Equal(t, plain, new(call.Space).TakePlain(api.AppendWriteRequest(nil, tr.out), nil), text)
	}
}

func TestAnswersAreEncodedAsProtojsonWould(t *testing.T) {
	const text = `{"answers":[{"outcome":"APPLIED","results":[{"total":"-4"},{"position":"7"},{"state":"\"é\n<"},{"total":"0"},{"state":""}],"now":"5"},` +
		`{"outcome":"APPLIED","results":[{"total":"1"},{"existed":false}],"now":"5"},{"outcome":"UNKNOWN","reason":"why","stuck":true}],"now":"6",%s"shards":8}`
	for _, lineage := range []string{"", `"lineage":"AAAAAAAAAAE",`} {
		want, batch := fmt.Sprintf(text, lineage), new(api.AnswerBatch)
		require.NoError(t, protojson.Unmarshal([]byte(want), batch))
		got, err := appendJSON(nil, batch)
		require.NoError(t, err)
		require.Equal(t, want, string(got))
	}
}
