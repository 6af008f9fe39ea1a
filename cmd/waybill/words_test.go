package main

import (
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/parcelwise/waybill/client"
)

func TestQuotesInAFormAreUnderstoodOrRefused(t *testing.T) {
	for text, want := range map[string]client.Part{
		`set bag/7 truck ""`:               client.With("bag/7", client.Set("truck", "")),
		`set b s "out for delivery"`:       client.With("b", client.Set("s", "out for delivery")),
		`set b s out for delivery`:         client.With("b", client.Set("s", "out for delivery")),
		`set "bag 7" 'my truck' t1`:        client.With("bag 7", client.Set("my truck", "t1")),
		`set b city "'s-Hertogenbosch"`:    client.With("b", client.Set("city", "'s-Hertogenbosch")),
		`append b h "signed"`:              client.With("b", client.Append("h", "signed")),
		`append b h "Fragile" on the  box`: client.With("b", client.Append("h", `"Fragile" on the  box`)),
		`append b h {"by": "Jo"}`:          client.With("b", client.Append("h", `{"by": "Jo"}`)),
		`delete "bag 7" truck`:             client.With("bag 7", client.Delete("truck")),
		`add "bag 7" n 4`:                  client.With("bag 7", client.Add("n", 4)),
	} {
		with, err := parseParts([]string{text})
		require.NoError(t, err, text)
		then, err := parseFollowUps([]string{text})
		require.NoError(t, err, text)
		require.Equal(t, []string{want.Key, want.Key}, []string{with[0].Key, then[0].Key}, text)
		require.True(t, proto.Equal(want.Ops[0], with[0].Ops[0]) && proto.Equal(want.Ops[0], then[0].Ops[0]), "%s: %v", text, with[0].Ops)
	}
	with, err := parseParts([]string{`move b s '' "counted on 2027-01-09"`})
	require.NoError(t, err)
	require.True(t, proto.Equal(client.Move("s", "", "counted on 2027-01-09"), with[0].Ops[0]))

	for _, text := range []string{`set "bag 7 truck t1`, `set b s "out`, `set b s "out" now`, `move b s a b c`, `add b n 1 2`, `trim b h 1 2`} {
		_, err := parseParts([]string{text})
		require.Error(t, err, text)
		_, err = parseFollowUps([]string{text})
		require.Error(t, err, text)
	}
}
