# recovered-gap-stops-an-import

**State.** Fixed. No release had it.

**Found by** an independent test of the fixes to the store.

**How it shows.** Version 1.4.0 has [harmed every copy of a shard](sweep-loses-every-copy.md), and `shard recover --accept-loss` has given up some events in the midst of a history. An export prints that history with its gap, and `import` refuses the whole file.

**Cause.** A piece of an import has consecutive events, up to the history's length.

**Fix.** An export lists each gap after a history's first event as `lost`. A piece has such a gap among its events, and the owner logs it as a patch that only raises the history's length.
A gap that is not listed is still refused, as the file may have been cut by hand. So an older export must be made again.

We thought that this needed format 10. But followers only store effects, and 1.4.0 can already read a history with a gap. An owner of 1.4.0 refuses the piece as malformed, and the import can be run again after the upgrade.

**Cost.** Nothing for a history without gaps.

**Tests.** `TestTheGapThatARecoveryLeavesIsExportedFromABackupAndImported` and `TestAHistoryWithLostEventsIsExportedAndImported` on real nodes, and `TestGapsSurviveSplitsAndTrims` in `model/record`.
