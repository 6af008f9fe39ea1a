package admin

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestNodesTooOldToTellOfSetAsideDataAreNamedOnlyBesideDamage(t *testing.T) {
	var s SetAside
	s.Add("n3", nil, false)
	s.Add("n2", nil, false)
	s.Add("n4", new(false), false)
	require.Empty(t, s.Advice())
	s.Add("n1", new(false), true)
	require.Len(t, s.Advice(), 1)
	require.Contains(t, s.Advice()[0], "the program on n2,n3 is too old")
}
