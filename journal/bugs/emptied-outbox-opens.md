# emptied-outbox-opens

**State.** Open.

**Found by** an independent test of the Go library, after 1.0.0.

**How it showed.** If both of an outbox's files are "damaged, cut short or gone", Open is to give ErrDamaged. If they are cut to no
bytes, as a repair of the file system may leave them, it takes the outbox for a new one. The queued writes are lost in
silence, and numbers are given out again. The outbox never makes an empty file itself: each comes whole, by a rename.

**Cause**, by the lines of 1.0.0. client/outbox/internal/mirror/mirror.go:73 takes `len(data) == 0` for "never made", and does not tell ErrNotExist from an empty file. The outbox itself never leaves an empty file: each is made whole by a rename (file.go:93-100).

**Fix.** None has been tried yet.

**Test.** `test/known/emptied-outbox-opens`, which is expected to fail.
