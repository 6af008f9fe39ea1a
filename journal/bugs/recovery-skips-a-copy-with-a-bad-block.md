# recovery-skips-a-copy-with-a-bad-block

**State.** Fixed. No release had it in this form.

**Found by** an independent test of the fix for [recovery-passes-over-a-sound-copy](recovery-passes-over-a-sound-copy.md).

**How it showed.** With all three disks harmed, a recovery gave up an event that one copy had in a sound block, and then replaced that copy.

**Cause.** A copy with any bad block among its heads counted as having nothing.

**Fix.** Such a copy gives its events if the record's own head and pointers can be read.

**Cost.** Those events are in doubt, so the operator must choose with `--old-events`.

**Test.** `TestACopyWithABadBlockAmongItsHeadsGivesEventsInDoubt` in `test`.
