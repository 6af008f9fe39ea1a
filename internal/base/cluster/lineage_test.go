package cluster

import (
	"net/url"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestLineageNamesAreShortAndSafeInURLs(t *testing.T) {
	founded, recovered := &Map{ID: "a"}, &Map{ID: "a", Recoveries: []Recovery{{ID: 7}, {ID: 1<<64 - 1}}}
	for name, length := range map[LineageName]int{{}: 0, founded.LineageName(): 11, recovered.LineageName(): 22} {
		text := name.String()
		require.Len(t, text, length)
		require.Equal(t, text, url.QueryEscape(text))
		parsed, err := ParseLineageName([]byte(text))
		require.NoError(t, err)
		require.Equal(t, name, parsed)
	}
	text := []byte(recovered.LineageName().String())
	require.Zero(t, testing.AllocsPerRun(10, func() { _, _ = ParseLineageName(text) }))
}

func TestOtherTextsAreNoLineage(t *testing.T) {
	good := (&Map{ID: "a"}).LineageName().String()
	for _, text := range []string{"x", good + "x", good + good + good, "AAAAAAAAAAA", good + "AAAAAAAAAAA", "AAAAAAAAAA/", "BBBBBBBB\n\n\n", "BBBBBBBBBBB"} {
		_, err := ParseLineageName([]byte(text))
		require.ErrorIs(t, err, ErrLineageName, text)
	}
}
