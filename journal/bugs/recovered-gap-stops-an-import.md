# recovered-gap-stops-an-import

**State.** Open. Nothing is lost, and the refusal names the line.

**Found by** an independent test of the fixes to the store.

**How it shows.** Version 1.4.0 has [harmed every copy of a shard](sweep-loses-every-copy.md), and `shard recover --accept-loss` has given up some events in the midst of a history. An export prints that history with its gap, and `import` refuses the whole file.

**Cause.** A piece of an import has consecutive events, up to the history's length.

**To try.** Let the export mark each gap, and let a piece skip marked positions. Nodes must understand that, so it needs format 10.

**Test.** `test/known/recovered-gap-stops-an-import` is expected to fail.
