# salvage-calls-a-short-log-whole

**State.** Fixed.

**Found by** an independent test of the operator's tools, before the release of `waybill salvage`.

**How it showed.** With one replica of three away, the last page of the other two logs turned to zeros. A fourth node's marks had both set their data aside. `waybill salvage` reported "the whole log", and a record read 40 for 80. Nobody had accepted a loss.

**Cause.** Zeros look like a clean end, and the data that was set aside did not say why it had been.

**Fix.** Since [blanked-tail-loses-writes](blanked-tail-loses-writes.md), a log that falls short of its machine's mark counts as cut. After a reboot only the peers know. So data that is given up as stale now gets an empty file, `short`, and `salvage` asks for `--accept-loss` if it finds that.
If the file could not be made, [the wait of a salvaged majority](salvage-of-old-copies.md) is still there.

**Cost.** An old copy that was found out takes that flag too.

**Test.** `TestSalvageRemembersThatOnlyAPeerKnewTheLogToBeShort` in `test`.
