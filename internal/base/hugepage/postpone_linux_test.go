package hugepage

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func withRefusal(t *testing.T, test func(*testing.T, *refusal)) {
	if isRefused() {
		t.Skip("this process gets no huge pages")
	}
	synctest.Test(t, func(t *testing.T) {
		var r refusal
		defer r.restore()
		test(t, &r)
	})
}

func TestPostponingEnds(t *testing.T) {
	withRefusal(t, func(t *testing.T, r *refusal) {
		r.postpone(time.Second)
		require.True(t, isRefused())
		time.Sleep(2 * time.Second)
		require.False(t, isRefused())

		r.postpone(time.Hour)
		r.restore()
		require.False(t, isRefused())
		r.postpone(time.Hour)
		require.False(t, isRefused(), "a page may still be on its way as the node ends")
	})
}

func TestTheOperatorsRefusalStays(t *testing.T) {
	withRefusal(t, func(t *testing.T, r *refusal) {
		refuse(true)
		defer refuse(false)
		r.postpone(time.Second)
		time.Sleep(2 * time.Second)
		r.restore()
		require.True(t, isRefused())
	})
}

func TestASlowPageIsTheLastForAWhile(t *testing.T) {
	withRefusal(t, func(t *testing.T, r *refusal) {
		r.notePage(5 * time.Millisecond)
		require.False(t, isRefused())
		r.notePage(slowPage)
		time.Sleep(shortageTime - time.Second)
		require.True(t, isRefused())
		time.Sleep(2 * time.Second)
		require.False(t, isRefused())
	})
}
