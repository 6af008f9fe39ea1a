package identity_test

import (
	"encoding/json"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/parcelwise/waybill/internal/storage/identity"
)

// run is a nonce, where the log ended before it, and how it began and went on.
type run struct {
	nonce, start     uint64
	proven, tookPart bool
}

func disk(t *testing.T, runs ...run) *identity.Identity {
	id := &identity.Identity{Disk: 1}
	for _, r := range append([]run{{1, 0, true, true}}, runs...) {
		id.Unproven = !r.proven
		require.NoError(t, id.Begin(r.nonce, r.start))
		if r.tookPart {
			id.Clear()
		}
	}
	return id
}

// seenAt is what peer 2 shows, once it has seen a disk's log reach a position.
func seenAt(id *identity.Identity, position uint64) identity.Evidence {
	e := identity.Evidence{From: 2, Passed: true, Seen: id.Mark(position), Trail: id.Trail()}
	if id.TakesPart() {
		e.Trail = append(e.Trail, id.Mark(0))
	}
	return e
}

func TestJudge(t *testing.T) {
	starting, rebooted, restarted := run{2, 100, false, false}, run{2, 100, false, true}, run{2, 100, true, true}
	first, further := seenAt(disk(t), 100), seenAt(disk(t), 101)
	served, idle := seenAt(disk(t, run{9, 100, false, true}), 200), seenAt(disk(t, run{9, 100, false, false}), 200)
	skips := func(id *identity.Identity) *identity.Identity { id.TakePart(2); return id }
	madeUp := func(e identity.Evidence) *identity.Identity {
		id := disk(t, starting)
		id.Accept(identity.Behind, e)
		id.Clear()
		return id
	}
	chosen := disk(t, starting)
	chosen.Accept(identity.Behind, served)
	chosen.TakePart(2)
	with := func(e identity.Evidence, change func(*identity.Evidence)) identity.Evidence { change(&e); return e }
	unpassed := func(e *identity.Evidence) { e.Passed = false }
	empty := func(e *identity.Evidence) { e.Empty = true }
	seconded := func(e *identity.Evidence) { e.Seconded = true }
	alone := func(e *identity.Evidence) { e.Fellows, e.Alone = identity.AllHeeded, true }
	misses := func(id *identity.Identity) *identity.Identity { id.MissVoter(); return id }
	original := disk(t, run{3, 150, false, false})

	for name, c := range map[string]struct {
		id   *identity.Identity
		seen identity.Evidence
		want identity.Verdict
	}{
		"no other disk has run twice":             {disk(t, rebooted), with(served, alone), identity.Behind},
		"the same, after a restart":               {disk(t, rebooted, run{3, 300, true, true}), with(served, alone), identity.Behind},
		"the same, but we can't have gone back":   {disk(t, restarted), with(served, alone), identity.Forked},
		"the same, but we have missed a voter":    {misses(disk(t, rebooted)), with(served, alone), identity.Forked},
		"the same, but we have skipped the peer":  {skips(disk(t, rebooted)), with(served, alone), identity.Forked},
		"the same, but the peer fails our mark":   {disk(t, rebooted), with(with(served, alone), unpassed), identity.Forked},
		"the same, but a fellow of ours is away":  {disk(t, rebooted), with(served, func(e *identity.Evidence) { e.Fellows = identity.AllHeeded }), identity.Forked},
		"a restart":                               {disk(t, restarted), first, identity.Sound},
		"a skipped peer":                          {skips(disk(t, rebooted)), first, identity.Unsure},
		"an old packet of a skipped peer":         {skips(disk(t, rebooted)), with(first, unpassed), identity.Unclear},
		"a mark without its trail":                {disk(t, rebooted), with(served, func(e *identity.Evidence) { e.Trail = nil }), identity.Unclear},
		"a copy that never took part":             {disk(t, restarted), idle, identity.Unsure},
		"the same, from a peer that fails ours":   {disk(t, restarted), with(idle, unpassed), identity.Unclear},
		"the same, as we start":                   {disk(t, starting), with(idle, unpassed), identity.Unsure},
		"a lost end":                              {disk(t, starting), further, identity.Behind},
		"a lost run":                              {disk(t, starting), served, identity.Behind},
		"a lost run that was made up for":         {madeUp(served), served, identity.Sound},
		"the same, without this peer":             {skips(madeUp(served)), served, identity.Forked},
		"a witness that was done without":         {chosen, seenAt(chosen, 300), identity.Forked},
		"more of a run that was made up for":      {madeUp(further), seenAt(disk(t), 102), identity.Behind},
		"more of a run, from a skipped peer":      {skips(disk(t, rebooted)), further, identity.Forked},
		"both have served":                        {disk(t, rebooted), served, identity.Forked},
		"but in other shards":                     {disk(t, rebooted), with(served, seconded), identity.Behind},
		"or after a start that asked nobody":      {disk(t, restarted), with(served, seconded), identity.Forked},
		"or without that peer":                    {skips(disk(t, rebooted)), with(served, seconded), identity.Forked},
		"or before the reboot":                    {disk(t, run{3, 150, false, true}), with(served, seconded), identity.Forked},
		"a copy of a volume that still runs":      {disk(t), served, identity.Forked},
		"a copy of a volume that ran on":          {original, served, identity.Forked},
		"an old copy has caught up with that":     {original, seenAt(madeUp(further), 200), identity.Behind},
		"an empty disk that may have gone back":   {disk(t, rebooted), with(served, empty), identity.Behind},
		"an empty disk that can't have gone back": {disk(t, restarted), with(served, empty), identity.Forked},
	} {
		require.Equal(t, c.want, c.id.Judge(c.seen), name)
		if id := *c.id; c.want == identity.Unsure || c.want == identity.Behind {
			id.Accept(c.want, c.seen)
			require.Equal(t, identity.Sound, id.Judge(c.seen), name)
			require.True(t, id.Doubted(), name)
			require.Equal(t, c.want == identity.Behind, id.Cut, name)
		}
	}
}

func TestRunsOfFormat4HaveTakenPart(t *testing.T) {
	var id identity.Identity
	const saved = `{"disk":1,"runs":[{"count":1,"nonce":1,"start":0,"proven":true},{"count":2,"nonce":2,"start":100,"copied":true}],"since":3,"mended":2}`
	require.NoError(t, json.Unmarshal([]byte(saved), &id))
	require.NoError(t, id.Begin(3, 150))
	require.Equal(t, identity.Forked, id.Judge(seenAt(disk(t, run{9, 100, false, true}), 200)))
}
