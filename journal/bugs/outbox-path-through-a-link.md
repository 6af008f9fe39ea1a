# outbox-path-through-a-link

**State.** Fixed.

**Found by** an independent test of the Go library's fixes.

**How it showed.** `../outbox.db`, from a folder that was entered through a link, opened another and empty outbox.

**Cause.** The fix of [two-names-one-outbox](two-names-one-outbox.md) cleaned the path, which cancels ".." before the link in front of it is followed. No release had this bug.

**Fix.** Links are followed first, as the kernel does.

**Cost.** None.

**Test.** `TestAPathMeansWhatItDoesToTheKernel` in `client/outbox/internal/mirror`.
