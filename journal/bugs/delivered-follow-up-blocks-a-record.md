# delivered-follow-up-blocks-a-record

**State.** Open, and only in [format 10](../format-10.md), which is a draft.

**Found by** an independent test of the fix for [`follow-ups-of-a-part-cross`](follow-ups-of-a-part-cross.md).

**How it shows.** A write has a part and a follow-up, and both apply. Its home loses its majority within half a second. Later writes to the part's record with a follow-up
for the same key then get `LOCKED` until that home is back, and `waybill status` does not say so. Nothing is lost.

**Cause.** Only the home can end a trail, and it is asked only at a tick, or when a write waits.

**A fix, not yet tried.** Let the commit carry each follow-up's own number, and ask the follow-up's target too, whose mark shows whether it is done. Count the trails without an answer in `status`.

**Test.** `test/known/delivered-follow-up-blocks-a-record` is expected to fail.
