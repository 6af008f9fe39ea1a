package main

import (
	"os/exec"
	"strings"
	"testing"

	"github.com/spf13/cobra"
	"github.com/stretchr/testify/require"

	"github.com/parcelwise/waybill/api"
	"github.com/parcelwise/waybill/client"
)

func TestAShellReadsTheAdviceAsItWasMeant(t *testing.T) {
	const addr = "http://[::1]:1"
	for _, text := range []string{"parcel/1Z9", "1Z$47", "`echo x`", "$(echo x)", "a\x1d9205", "it's \"a\\b\"", "-h", "--", "~", "*", "{a,b}", "a b;#!", "a\n", "\x1b[2J", "é\u202e\ufffd"} {
		var sent, asked writeFlags
		add, outcome := &cobra.Command{Use: "add"}, &cobra.Command{Use: "outcome"}
		sent.register(add)
		asked.register(outcome)
		require.NoError(t, add.ParseFlags([]string{"--addr", addr}))
		said := failureOf(add, client.ID{Client: text, Seq: 7, Key: text}, &api.Answer{Outcome: api.Outcome_EXPIRED}).Error()
		require.False(t, strings.ContainsAny(said, "\x1b\x1d\u202e"), said)
		_, command, _ := strings.Cut(said, "Ask with: ")
		for _, shell := range []string{"sh", "bash"} {
			words, err := exec.Command(shell, "-c", `waybill() { printf '\000%s' "$@"; }; `+command).Output()
			require.NoError(t, err, command)
			require.NoError(t, outcome.ParseFlags(strings.Split(string(words), "\x00")[1:]), command)
			require.Equal(t, []string{"outcome", text}, outcome.Flags().Args(), command)
			require.Equal(t, client.ID{Client: text, Seq: 7}, asked.id, command)
			require.Equal(t, addr, asked.addr, command)
		}
	}
}

func TestAnAnswerInJSONCannotSteerATerminal(t *testing.T) {
	var out strings.Builder
	require.NoError(t, printAnswerJSON(&out, client.ID{Client: "a\u009b"}, &api.Answer{FailedKey: "b\u202e"}))
	require.False(t, strings.ContainsAny(out.String(), "\u009b\u202e"), "%q", out.String())
	require.Contains(t, out.String(), `b\u202e`)
}
