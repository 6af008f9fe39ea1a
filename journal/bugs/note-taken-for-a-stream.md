# note-taken-for-a-stream

**State.** Fixed. It needed the draft of format 9, and no release has it.

**Found by** the simulator, in one of 20,000 fresh seeds [with parts](../atomic-writes.md#how-it-is-tested): 4007501799536408905 at `fa26b203`.

**How it showed.** An owner logged a part's commit although it had no room for more pending bytes.

**Cause.** A note has the form of a completion record, and its client is a hash. About one such hash in 5,000 has `/~` in it, as the name of an outbox's stream does.
`Owner.add` then logged a coverage for [the table of streams](../stream-table.md), which nothing had made room for. Follow-ups and erasures log notes too.

**Fix.** `add` leaves notes out. `TestANoteIsNotTakenForAStreamsRecord` fails without that.
