package conformance

import (
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

var listCases = []testCase{{"list", time.Hour, listInOrder}}

// listInOrder ends pages at keys that a URL must escape. The last two are in the other order in UTF-16.
func listInOrder(t *testing.T, r *rig) {
	d := r.start(nil)
	keys := []string{"van/", "van/ +", "van/#?", "van/%41", "van/&after=z", "van/10", "van/9", "van/\uFF21", "van/📦"}
	for _, key := range append([]string{"van", "van0"}, keys...) {
		d.write(key, move("state", "", key))
	}
	list := func(prefix, after string, limit int) (listed []string) {
		for _, record := range d.do("list", object{"key": prefix, "cursor": after, "limit": limit}).Records {
			require.Equal(t, record.Key, record.States["state"])
			listed = append(listed, record.Key)
		}
		return listed
	}
	require.Equal(t, keys, list("van/", "", 1))
	require.Equal(t, keys[3:], list("van/", keys[2], 4))
	require.Empty(t, list("depot/", "", 4))

	r.network.meddleWith(1, http.MethodGet, answerWith(http.StatusOK, `{}`))
	require.Equal(t, keys, list("van/", "", 1000), "a gateway's answer is no empty list")
	tooLong, _ := d.ask("list", object{"key": strings.Repeat("k", 513), "cursor": "", "limit": 1})
	require.NotEmpty(t, tooLong.Error+tooLong.Cause)
}
