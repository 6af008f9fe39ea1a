package main

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/parcelwise/waybill/api"
)

func TestAKeyInJSONCannotSteerATerminal(t *testing.T) {
	var out strings.Builder
	require.NoError(t, printMessageJSON(&out, &api.KeyedRecord{Key: "é\x1b\u009b\u202e"}))
	require.Equal(t, `{"key":"é\u001b\u009b\u202e"}`+"\n", out.String())
}
