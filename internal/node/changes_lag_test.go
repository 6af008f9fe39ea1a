package node

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestNoConsumerHidesTheLagOfAnotherTokens(t *testing.T) {
	var l lags
	l.note("warehouse", 7)
	for n := range 2 * maxLagsOfHolder {
		l.note(fmt.Sprint("scanner-17/", n), 8)
	}
	require.Len(t, l.current(), 1+maxLagsOfHolder)
	for n := range maxLags {
		l.note(fmt.Sprint("depot-", n), 9)
	}
	shown := l.current()
	require.Len(t, shown, maxLags)
	require.EqualValues(t, 7, shown["warehouse"].through)
}
