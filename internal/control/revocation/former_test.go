package revocation

import (
	"log/slog"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/parcelwise/waybill/internal/auth/token"
	"github.com/parcelwise/waybill/internal/engine/once"
)

func TestAFormerNameIsCutOffWithTheNewOneAndKeepsItsTokens(t *testing.T) {
	path, at, quiet := filepath.Join(t.TempDir(), "list"), time.Unix(1_800_000_000, 0), slog.New(slog.DiscardHandler)
	l := Open(path, quiet)
	renamed := token.Claims{Name: "new", Formerly: []string{"old"}, Role: token.Write, Issued: at, Expires: at.Add(time.Hour)}
	require.False(t, l.Revoked(renamed))
	require.NoError(t, l.merge(l.cutOffs.take(), MaxNames, at))
	require.Empty(t, l.ByTime())
	require.Empty(t, l.Entries().Revocations())

	renamed.Expires = at.Add(24 * time.Hour)
	require.False(t, l.Revoked(renamed))
	require.Empty(t, l.cutOffs.take(), "a renewal changes nothing")

	l = Open(path, quiet)
	require.NoError(t, l.merge(Revocation{Name: "new", Until: at, Made: at}.Entries(), MaxNames, at))
	micros := uint64(at.UnixMicro())
	require.Equal(t, []once.Revoked{{At: micros, Name: "new"}, {At: micros, Name: "old"}}, l.ByTime())
	require.False(t, l.Revoked(token.Claims{Name: "old", Issued: at}))

	renamed.Formerly = []string{"another"}
	require.True(t, l.Revoked(renamed))
	require.Empty(t, l.cutOffs.take())
}
