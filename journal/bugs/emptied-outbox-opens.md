# emptied-outbox-opens

**State.** Fixed.

**Found by** an independent test of the Go library, after 1.0.0.

**How it showed.** If both of an outbox's files are "damaged, cut short or gone", Open is to give ErrDamaged. If they are cut to no
bytes, as a repair of the file system may leave them, it takes the outbox for a new one. The queued writes are lost in
silence, and numbers are given out again. The outbox never makes an empty file itself: each comes whole, by a rename.

**Cause.** An empty file was taken for one that was never made.

**Fix.** A log is new only if neither file exists and the lock's file is empty. That gets a line once the log exists.

**Cost.** To start afresh, the lock's file must be moved aside too.

**Test.** `TestFilesThatWereEmptiedOrRemovedAreNoNewLog` in `client/outbox/internal/mirror`.
