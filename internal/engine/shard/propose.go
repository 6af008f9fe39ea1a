package shard

import "time"

// propose passes the owner's new entries and reads to Raft.
func (r *Replica) propose() {
	if r.owner == nil {
		return
	}
	if err := r.owner.Propose(r.linger(), r.roomForEntry, r.proposeEntry); err != nil {
		r.resign()
		return
	}
	r.askToConfirm()
}

func (r *Replica) proposeEntry(data []byte) error {
	if r.isSteady() && r.replicate(data) {
		return nil
	}
	return r.library().Propose(data)
}

// linger is how long an entry may wait for more writes: not at all on a shard
// so quiet that none is likely to come.
func (r *Replica) linger() time.Duration {
	const worthwhileWrites = 0.2
	if r.reign.load*r.env.Linger.Seconds() < worthwhileWrites {
		return 0
	}
	return r.env.Linger
}

// Lingering returns when the owner opened an entry that waits for more writes.
// The replica must be flushed once Env.Linger has passed since then.
func (r *Replica) Lingering() (opened time.Duration, ok bool) {
	if r.owner == nil {
		return 0, false
	}
	return r.owner.Lingering()
}
