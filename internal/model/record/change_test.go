package record_test

import (
	"math"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/parcelwise/waybill/api"
	"github.com/parcelwise/waybill/client"
	"github.com/parcelwise/waybill/internal/base/codec"
	"github.com/parcelwise/waybill/internal/model/call"
	"github.com/parcelwise/waybill/internal/model/entry"
	"github.com/parcelwise/waybill/internal/model/operation"
	"github.com/parcelwise/waybill/internal/model/record"
)

func TestAChangeReadsBackAsItWasAsked(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	var head []byte
	var evaluator record.Evaluator
	emptied := 0
	for range 5000 {
		text, history := strings.Repeat("d", random.IntN(129)), []string{"h", "i"}[random.IntN(2)]
		choice := []*api.Op{
			client.Add("c", random.Int64N(9)-4), client.AddWithin("c", 1, math.MinInt64, 1e6), client.Append(history, text), client.Set("s", text),
			client.Move("s", record.Read(head).States["s"], text), client.Trim(history, random.Uint64N(4)), client.ExpireAfter(time.Hour),
			client.Delete("c"), client.Delete("s"), client.Delete("h"), client.Delete("i"),
		}
		var ops []*api.Op
		for range 1 + random.IntN(6) {
			ops = append(ops, choice[random.IntN(len(choice))])
		}
		packed := operation.Pack(nil, ops...)
		effect, err := evaluator.Evaluate(head, packed, &entry.Times{}, 0)
		if err != nil {
			continue
		}
		head = record.Under(effect.Patch, head)
		head = append([]byte(nil), head...)
		key, followUp := []byte("key"), random.IntN(2) == 0
		var w entry.Write
		if !followUp {
			w.Answer = effect.Answer
		}
		if len(head) > 0 {
			w.Key, w.Head, w.Events = key, [][]byte{head, effect.Patch}[random.IntN(2)], effect.Events
		} else {
			emptied++
		}
		evaluator.LogChange(&w, key, packed)

		var logged entry.Write
		var change record.Change
		reader := entry.ReadWrites(entry.AppendWrite(nil, &w))
		require.True(t, reader.Next(&logged) && change.Start(&logged))
		require.Equal(t, key, change.Key)
		require.Equal(t, followUp, change.FollowUp)
		asked := codec.NewReader(packed)
		for _, wanted := range call.DecodeAnswer(effect.Answer).Results {
			var op, want operation.Op
			want.Read(&asked)
			result, ok := change.Next(&op)
			require.True(t, ok)
			require.Equal(t, want, op)
			require.Equal(t, api.AppendMessage(nil, wanted), result)
		}
		_, more := change.Next(new(operation.Op))
		require.False(t, more)
		require.NoError(t, change.Err())
	}
	require.Greater(t, emptied, 100)
}

func TestAChangeLogsNothingTwice(t *testing.T) {
	ops := operation.Pack(nil, client.Move("state", "", "out_for_delivery"), client.Append("history", "left the depot"), client.Add("cents", -1))
	var evaluator record.Evaluator
	effect, err := evaluator.Evaluate(nil, ops, &entry.Times{}, 0)
	require.NoError(t, err)
	w := entry.Write{Key: []byte("parcel/1Z9"), Head: effect.Patch, Events: effect.Events, Completion: entry.Completion{Answer: effect.Answer}}
	without := len(entry.AppendWrite(nil, &w))
	evaluator.LogChange(&w, w.Key, ops)
	require.Len(t, entry.AppendWrite(nil, &w), without+5)
}
