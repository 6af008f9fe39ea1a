package server

import (
	"bytes"
	"encoding/json"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"
	"pgregory.net/rapid"

	"github.com/parcelwise/waybill/api"
)

var anyText = rapid.OneOf(rapid.String(), rapid.Just("\"\\/<&\b\f\n\x00\x1f\x7f\u2028"))

func requireBytesOfProtojson(t *rapid.T, message proto.Message) {
	loose, err := protojson.Marshal(message)
	require.NoError(t, err)
	var want bytes.Buffer
	require.NoError(t, json.Compact(&want, loose))
	got, err := appendJSON(nil, message)
	require.NoError(t, err)
	require.Equal(t, want.String(), string(got))
}

func TestAPageHasTheBytesThatProtojsonGives(t *testing.T) {
	require.Equal(t, 3, new(api.RecordPage).ProtoReflect().Descriptor().Fields().Len(), "appendPage must know every field")
	require.Equal(t, 8, new(api.KeyedRecord).ProtoReflect().Descriptor().Fields().Len(), "appendPage must know every field")
	record := rapid.Custom(func(t *rapid.T) *api.KeyedRecord {
		return &api.KeyedRecord{
			Key: "k" + anyText.Draw(t, "key"), Found: true, ExpiresAt: rapid.Uint64().Draw(t, "expiry"),
			Counters:  rapid.MapOf(anyText, rapid.Int64()).Draw(t, "counters"),
			States:    rapid.MapOf(anyText, anyText).Draw(t, "states"),
			Histories: rapid.MapOf(anyText, rapid.Uint64()).Draw(t, "histories"),
		}
	})
	rapid.Check(t, func(t *rapid.T) {
		page := &api.RecordPage{Records: rapid.SliceOfN(record, 0, 4).Draw(t, "records"), Next: anyText.Draw(t, "next"), Now: rapid.Uint64().Draw(t, "now")}
		requireBytesOfProtojson(t, page)
		_, usual := appendPage(nil, page)
		require.Equal(t, len(page.Records) > 0, usual)
	})
	_, err := appendJSON(nil, &api.RecordPage{Records: []*api.KeyedRecord{{Key: "\xff", Found: true}}})
	require.Error(t, err)
}

func TestAHistoryHasTheBytesThatProtojsonGives(t *testing.T) {
	require.Equal(t, 4, new(api.HistoryPage).ProtoReflect().Descriptor().Fields().Len(), "appendHistory must know every field")
	require.Equal(t, 4, new(api.Event).ProtoReflect().Descriptor().Fields().Len(), "appendHistory must know every field")
	event := rapid.Custom(func(t *rapid.T) *api.Event {
		return &api.Event{
			Position: rapid.Uint64().Draw(t, "position"), Event: anyText.Draw(t, "event"),
			Client: anyText.Draw(t, "client"), Seq: rapid.Uint64().Draw(t, "seq"),
		}
	})
	rapid.Check(t, func(t *rapid.T) {
		page := &api.HistoryPage{
			Events: rapid.SliceOfN(event, 0, 4).Draw(t, "events"), Next: rapid.Uint64().Draw(t, "next"),
			Cursor: anyText.Draw(t, "cursor"), Now: rapid.Uint64().Draw(t, "now"),
		}
		requireBytesOfProtojson(t, page)
		_, usual := appendHistory(nil, page)
		require.Equal(t, len(page.Events) > 0 && !slices.ContainsFunc(page.Events, func(e *api.Event) bool { return e.Position == 0 }), usual)
	})
	_, err := appendJSON(nil, &api.HistoryPage{Events: []*api.Event{{Position: 1, Event: "\xff"}}})
	require.Error(t, err)
}
