package legacy

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/parcelwise/waybill/client"
	"github.com/parcelwise/waybill/internal/base/codec"
	"github.com/parcelwise/waybill/internal/model/entry"
	"github.com/parcelwise/waybill/internal/model/operation"
	"github.com/parcelwise/waybill/internal/model/record"
	"github.com/parcelwise/waybill/internal/storage/table"
)

// If they were converted, no cut would ever take them off the disk.
func TestTheTrimmedEventsOfAStretchAreLeftOut(t *testing.T) {
	ops := []client.Op{client.Append("a", "1"), client.Append("a", "2"), client.Append("b", "3"), client.Append("b", "4"), client.Trim("a", 2)}
	effect, err := new(record.Evaluator).Evaluate(nil, operation.Pack(nil, ops...), &entry.Times{}, 0)
	require.NoError(t, err)

	var events, stretches []byte
	for _, history := range [][]string{{"a", "1", "2"}, {"b", "3", "4"}} {
		const first, count, epoch, pack = 1, 2, 0, 0
		stretches = codec.AppendUints(codec.AppendBytes(stretches, history[0]), first, count, epoch, pack, uint64(len(events)))
		for _, text := range history[1:] {
			events = codec.AppendBytes(codec.AppendFixed(codec.AppendBytes(events, "client"), 1), text)
		}
	}
	head := codec.AppendBytes(codec.AppendBytes(nil, "key"), effect.ApplyTo(nil))

	number := uint64(0)
	spool := NewSpool(table.NewSet(table.Config{FS: vfs.NewMem(), Dir: "/"}), func() uint64 { number++; return number })
	defer spool.Close()
	require.True(t, spool.Add(partEvents, codec.AppendBytes(codec.AppendUint(nil, 0), events)))
	require.True(t, spool.Add(partHeads, codec.AppendBool(codec.AppendBytes(head, stretches), true)))

	var texts []byte
	require.NoError(t, spool.EachRecord(func(r *Record) error {
		return r.EachEvent(nil, 0, func(_ []byte, _ uint64, event []byte) error {
			texts = append(texts, event[len(event)-1])
			return nil
		})
	}))
	require.Equal(t, "234", string(texts))
}
