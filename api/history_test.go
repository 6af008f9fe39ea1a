package api

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestHistoryRequestsThatContradictThemselvesAreRefused(t *testing.T) {
	cursor := Cursor{Incarnation: 0xabc, Lineage: 1 << 63, Position: 12}.String()
	for request, want := range map[*HistoryRequest]Cause{
		{Cursor: cursor, Limit: 5, WaitMillis: 1}: 0,
		{Cursor: NewCursor, From: 5}:              0,
		{Cursor: NewCursor, Last: 5}:              0,
		{Cursor: cursor, From: 5}:                 Cause_MALFORMED,
		{Cursor: cursor, Last: 5}:                 Cause_MALFORMED,
		{Cursor: cursor + "x"}:                    Cause_MALFORMED,
		{Cursor: "8000000000000000-1-1"}:          Cause_MALFORMED,
		{Cursor: "12"}:                            Cause_MALFORMED,
		{Last: 5, WaitMillis: 1}:                  Cause_MALFORMED,
		{WaitMillis: 300_001}:                     Cause_TOO_LARGE,
	} {
		request.Key, request.Field = "feed", "events"
		require.Equal(t, want, (&Request{Request: &Request_History{History: request}}).Check().GetCause(), request)
	}
}

func TestTheLibraryOfTheFirstReleaseAcceptsEveryCursor(t *testing.T) {
	const now = 1799070000123456
	for _, cursor := range []Cursor{
		{Lineage: 1 << 63, Position: 1},
		{Lineage: 1 << 63, Position: 1, EmptyAt: now},
		{Lineage: 1 << 63, Position: 7, Incarnation: now},
	} {
		// This is how 1.0.0 checks a request before it sends it.
		var first, lineage, position uint64
		_, err := fmt.Sscanf(cursor.String(), "%x-%x-%d", &first, &lineage, &position)
		require.NoError(t, err)
		require.Equal(t, fmt.Sprintf("%x-%x-%d", first, lineage, position), cursor.String())

		start, ok := (&HistoryRequest{Cursor: cursor.String()}).Start()
		require.True(t, ok)
		require.Equal(t, cursor, start)
	}
}
