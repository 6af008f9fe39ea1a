# copy-sends-an-expired-write

**State.** Fixed. No release had it.

**Found by** [an independent test of the libraries](../runs/libraries.md). With outcomes kept for 4 s, 2 of 14 runs with live copies had a key's writes out of order, and none of 10 with one file.

**How it shows.** One copy ends a write as `EXPIRED`, and applies the next. The other copy then applies the first. So the order is broken, and a person who looked for the write and issued it again has doubled it.

**Cause.** One copy heard `NEVER_ARRIVED` for the write's id, and so may claim another. The other asked after that outcome was forgotten, found no later claim, and gave the write up. That leaves no trace in the cluster.

**Fix.** A copy claims a write before it gives it up, with an entry that says so. Of two copies only one can win.
To look for a later write's claim is not enough: that write may have had its id from its put, or belong to another stream.

**Test.** The transcript `given-up-by-a-copy`, and the machine's random test, which no longer excuses this.
