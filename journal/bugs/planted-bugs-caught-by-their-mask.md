# planted-bugs-caught-by-their-mask

**State.** Fixed.

**Found by** an independent test of the [new rule for restarts](../old-disks.md#the-rule), before its release.

**How it showed.** `damaged-tail-taken-for-torn`, `lost-last-file-unnoticed` and `doubt-not-saved` were "caught" with no bug planted, and `reboot-votes-twice` did not compile.

**Cause.** Those three also switch off the proof of a start, which is a second defence. The seeds that hunted them roll disks back too, and so failed by that alone.

**Fix.** They have stories that damage only the end of the log. `-planted` first demands that a masked bug's test passes with the mask alone.

**Cost.** One more build for each masked bug, under `-planted`.

**Test.** `go test ./internal/verify/sim -planted -run 'PlantedBugs/(damaged-tail|lost-last-file|doubt-not-saved|reboot-votes-twice)'`.
