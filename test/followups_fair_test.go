package test

import (
	"bytes"
	"encoding/json"
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/parcelwise/waybill/internal/verify/devcluster"
)

// The target's only replica is dead, which stands for writing faster than the queue drains. The limits are the real ones.
func TestHundredsOfTokensKeepNoFollowUpOut(t *testing.T) {
	c := startSecuredWith(t, devcluster.Config{Replicas: 1})
	ownerOf := func(key string) *devcluster.Node {
		return c.Node(c.ask(c.Node("n1"), c.issueNew("scanner"), "/v1/route?key="+key, nil).Owner)
	}
	target := ownerOf("feed")
	source, key := target, ""
	for i := 0; source == target; i++ {
		key = fmt.Sprint("parcel/", i)
		source = ownerOf(key)
	}
	target.Kill()

	applies := func(name string, size int) bool {
		w := collection(name, key)
		w.Then = []followUp{{"feed", []op{event(strings.Repeat("x", size))}}}
		body, err := json.Marshal(w)
		require.NoError(t, err)
		var answer reply
		require.EventuallyWithT(t, func(check *assert.CollectT) {
			request, err := http.NewRequest(http.MethodPost, source.URL()+"/v1/write", bytes.NewReader(body))
			require.NoError(check, err)
			request.Header.Set("Authorization", "Bearer "+c.issueNew(name))
			response, err := c.web.Do(request)
			require.NoError(check, err)
			defer response.Body.Close()
			require.NoError(check, json.NewDecoder(response.Body).Decode(&answer))
			require.True(check, answer.Outcome == "APPLIED" || answer.Cause == "QUEUE_FULL", answer)
		}, patience, time.Millisecond)
		return answer.Outcome == "APPLIED"
	}
	size, names := 60_000, 0
	for applies("thief", size) {
	}
	// A name that gets only its own place has found the reserve too small for that size.
	for ; size >= 300; names++ {
		require.Less(t, names, 3000, "the reserve has a bound")
		name := fmt.Sprint("thief-", names)
		if first := applies(name, size); !first || !applies(name, size) {
			size = size * 4 / 5
		}
	}
	require.Greater(t, names, 300)
	require.True(t, applies("scanner", 500))
	require.True(t, applies("camera", 60_000))
	require.False(t, applies("scanner", 500), "the reserve is used up")
}
