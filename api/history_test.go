package api

import (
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
		{Cursor: "12"}:                            Cause_MALFORMED,
		{Last: 5, WaitMillis: 1}:                  Cause_MALFORMED,
		{WaitMillis: 300_001}:                     Cause_TOO_LARGE,
	} {
		request.Key, request.Field = "feed", "events"
		require.Equal(t, want, (&Request{Request: &Request_History{History: request}}).Check().GetCause(), request)
	}
}
