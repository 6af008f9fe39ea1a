# upgrade-renames-an-import

**State.** Fixed.

**Found by** an independent test of the fixes to the import. No release has it.

**How it showed.** Version 1.4.0 imported a CSV file in which an event began with a space, and a client deleted one of the records. The new command then imported the same file as a new one, and brought the record back.

**Cause.** The name that 1.4.0 used is a hash of the parsed pieces, and [another fix](csv-still-imports-wrong-rows.md) had changed the parsing.

**Fix.** A CSV file with histories is also parsed as 1.4.0 did. A shard that has a mark under that name goes on with those pieces.

**Cost.** Such a file takes a second core while it is checked, and twice the temporary space.

**Test.** `TestAnImportThatTheLastReleaseBeganFinishesOnce` in `test`.
