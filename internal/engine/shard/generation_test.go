package shard

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/parcelwise/waybill/internal/engine/once"
	"github.com/parcelwise/waybill/internal/engine/raftlog"
	"github.com/parcelwise/waybill/internal/model/entry"
)

func TestRollsAloneLeaveAReplicaBlank(t *testing.T) {
	roll := entry.Write{Key: []byte(once.RollsKey("van")), Head: once.Rolls{{From: 1, To: 2}}.Head()}
	rolled := entry.Write{Key: []byte(once.RolledKey), Head: once.Revoked{At: 1, Name: "van"}.Head()}
	for name, c := range map[string]struct {
		writes []entry.Write
		blank  bool
	}{
		"only the time":          {nil, true},
		"rolls":                  {[]entry.Write{roll, rolled}, true},
		"a write among them":     {[]entry.Write{roll, {Client: []byte("c"), Seq: 1, Key: []byte("van")}, rolled}, false},
		"a cancel":               {[]entry.Write{roll, {Client: []byte("c"), Seq: 1}}, false},
		"another private record": {[]entry.Write{roll, {Key: []byte{entry.PrivateMark, 'q'}, Head: roll.Head}}, false},
	} {
		data := entry.AppendTimes(nil, entry.Times{Time: 3})
		for _, w := range c.writes {
			data = entry.AppendWrite(data, &w)
		}
		var s Summary
		require.Equal(t, c.blank, s.blankWith([]raftlog.Entry{{Data: data}}), name)
		if c.blank {
			require.NoError(t, s.Take(data, new(entry.Write)))
			require.True(t, s.blankWith(nil), "%s, once applied", name)
		}
	}
}
