package identity_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/parcelwise/waybill/internal/storage/identity"
)

func TestWhichStartsAreProven(t *testing.T) {
	mark := func(count, nonce, position uint64) identity.Mark {
		return identity.Mark{Disk: 1, Boot: identity.Boot{Count: count, Nonce: nonce}, Position: position}
	}
	for name, c := range map[string]struct {
		kept              identity.Kept
		unproven, suspect bool
	}{
		"the log reaches the mark":            {kept: identity.Kept{Mark: mark(2, 20, 200)}},
		"the last run ended as it began":      {kept: identity.Kept{Mark: mark(1, 10, 100), Next: 20}},
		"a run ended before it was saved":     {kept: identity.Kept{Mark: mark(2, 20, 200), Next: 30}},
		"a reboot":                            {unproven: true},
		"the last run was on another machine": {kept: identity.Kept{Mark: mark(1, 10, 100)}, unproven: true},
		"the log falls short":                 {kept: identity.Kept{Mark: mark(2, 20, 201)}, suspect: true},
		"a run is forgotten":                  {kept: identity.Kept{Mark: mark(3, 30, 200)}, suspect: true},
	} {
		id := &identity.Identity{Disk: 1}
		require.NoError(t, id.Begin(10, 0))
		require.NoError(t, id.Begin(20, 100))
		id.Weigh(c.kept.Against(id), 200)
		require.Equal(t, c.unproven, id.Unproven, name)
		require.Equal(t, c.suspect, id.InDoubt, name)
		require.Equal(t, c.suspect, id.Cut, name)
	}
}
