package server

import (
	"bytes"
	"encoding/json"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/protojson"
	"pgregory.net/rapid"

	"github.com/parcelwise/waybill/api"
)

func TestAPageHasTheBytesThatProtojsonGives(t *testing.T) {
	require.Equal(t, 3, new(api.RecordPage).ProtoReflect().Descriptor().Fields().Len(), "appendPage must know every field")
	require.Equal(t, 8, new(api.KeyedRecord).ProtoReflect().Descriptor().Fields().Len(), "appendPage must know every field")
	text := rapid.OneOf(rapid.String(), rapid.Just("\"\\/<&\b\f\n\x00\x1f\x7f\u2028"))
	record := rapid.Custom(func(t *rapid.T) *api.KeyedRecord {
		return &api.KeyedRecord{
			Key: "k" + text.Draw(t, "key"), Found: true, ExpiresAt: rapid.Uint64().Draw(t, "expiry"),
			Counters:  rapid.MapOf(text, rapid.Int64()).Draw(t, "counters"),
			States:    rapid.MapOf(text, text).Draw(t, "states"),
			Histories: rapid.MapOf(text, rapid.Uint64()).Draw(t, "histories"),
		}
	})
	rapid.Check(t, func(t *rapid.T) {
		page := &api.RecordPage{Records: rapid.SliceOfN(record, 0, 4).Draw(t, "records"), Next: text.Draw(t, "next"), Now: rapid.Uint64().Draw(t, "now")}
		loose, err := protojson.Marshal(page)
		require.NoError(t, err)
		var want bytes.Buffer
		require.NoError(t, json.Compact(&want, loose))
		got, err := appendJSON(nil, page)
		require.NoError(t, err)
		require.Equal(t, want.String(), string(got))
		_, usual := appendPage(nil, page)
		require.Equal(t, len(page.Records) > 0, usual)
	})
	_, err := appendJSON(nil, &api.RecordPage{Records: []*api.KeyedRecord{{Key: "\xff", Found: true}}})
	require.Error(t, err)
}
