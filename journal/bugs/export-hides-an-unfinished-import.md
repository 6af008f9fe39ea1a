# export-hides-an-unfinished-import

**State.** Fixed.

**Found by** an independent test of 1.4.0.

**How it showed.** An import was killed within a long history, and the cluster was moved by an export. The history arrived with 20,000 of 600,000 events, and counted as whole. One that was not begun made the import refuse the whole file.

**Cause.** The export left out the head's note that an import has yet to finish the history.

**Fix.** A line with events now has `unfinished`, with the digest of each such history. The import names the history, and creates it with that digest, so the killed import can finish it in the new cluster. The pieces that carry it are those that nodes of 1.4.0 already take.

**What is left.** A node of 1.4.0 still leaves the note out of a live export. `status` does not count unfinished histories.

**Test.** `TestAnUnfinishedHistoryMovesToAnotherClusterAndIsFinishedThere` in `test`.
