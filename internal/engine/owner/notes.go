package owner

import (
	"encoding/binary"

	"github.com/parcelwise/waybill/api"
	"github.com/parcelwise/waybill/internal/base/digest"
	"github.com/parcelwise/waybill/internal/engine/followup"
	"github.com/parcelwise/waybill/internal/engine/once"
	"github.com/parcelwise/waybill/internal/model/entry"
	"github.com/parcelwise/waybill/internal/storage/state"
)

// moment places the applied state among the shard's notes: those in it are at or below, and all later ones above.
func (o *Owner) moment() uint64 { return max(o.applied.Times.Time, o.applied.Highest) }

// note logs one with a seq above least, and leaves the entry open for its cause. It returns the seq and the entry's number.
func (o *Owner) note(n once.Note, least uint64) (seq, number uint64) {
	return o.noteWith(n, least, once.Noted)
}

func (o *Owner) noteWith(n once.Note, least uint64, content entry.Completion) (seq, number uint64) {
	joining := o.pending.joining
	o.pending.joining = true
	seq = max(o.open().times.Time, o.pending.highest, least) + 1
	o.env.note = n
	number = o.add(&entry.Write{Client: o.env.note[:], Seq: seq, Completion: content})
	o.pending.joining = joining
	return seq, number
}

// findNote asks the store whether there is one after a moment.
func (o *Owner) findNote(n once.Note, after uint64, done func(noted bool)) {
	o.query(state.Query{Client: string(n[:]), Seq: after + 1, Since: after + 1}, func(found state.Found) {
		done(found.Record != nil || found.Latest > after)
	})
}

func noteID(n once.Note) once.ClientKey { return digest.Bytes(n[:]) }

// A follow-up or a part shows its write's id under its own key: in the changes, in an event or in the list of the refused.
// Its shard has no completion record of that id, and must not take that to mean that the write never applied.

// noteFollowUp is for each that is done or refused. Its first note is for orphans.go.
func (o *Owner) noteFollowUp(source uint32, client []byte, seq uint64) {
	if followup.ShardOf(source) == o.shard {
		return
	}
	noted := entry.Completion{Answer: binary.BigEndian.AppendUint64(o.env.notedSeq[:0], seq)}
	if api.IsStream(client) && o.trackStream() {
		noted.Fingerprint = uint64(once.FollowUpsFrom(string(client)))
	}
	o.noteWith(once.FollowUpsOf(client, source), seq, noted)
	o.noteID(source, client, seq)
}

// noteID is also for a follow-up that applies long after it came.
func (o *Owner) noteID(source uint32, client []byte, seq uint64) {
	if followup.ShardOf(source) != o.shard {
		o.note(once.FollowUpOf(client, seq), seq)
	}
}

// unlessFollowedUp goes on with a look-up or a cancel that has found no record, if no follow-up has borne its id.
func (o *Owner) unlessFollowedUp(t *task, found state.Found, goOn func()) {
	if o.followUps == nil || t.answered() {
		goOn()
		return
	}
	brief := t.call.Brief()
	o.findNote(once.FollowUpOf(brief.Client(), brief.Seq), brief.Seq, func(noted bool) {
		if noted {
			o.answerFollowedUp(t, found)
		} else {
			goOn()
		}
	})
}
