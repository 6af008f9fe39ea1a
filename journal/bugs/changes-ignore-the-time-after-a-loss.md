# changes-ignore-the-time-after-a-loss

**State.** Fixed.

**Found by** an independent test of 1.4.0.

**How it showed.** After a restore, `changes --accept-loss --from TIME` with a saved cursor gave ten changes from before that time.

**Cause.** A time travels as the cursor, so a saved cursor displaced it, and the lost shards began with their oldest changes. Java, Python and TypeScript did the same. Go has a field of its own for where lost shards go on.

**Fix.** With both a saved cursor and a time, the loss is not accepted. The consumer gets `REWOUND` or `TRIMMED`, and the command says how to go on.
A field for the time was rejected. A cursor has one time for all shards, so the shards that are not lost would skip changes, and older nodes would ignore the field. To refuse the options at the start was rejected too, as it would stop consumers that have lost nothing.

**Test.** The test of `waybill changes` across a recovery in `test/changes_test.go`, and the case `a-time-accepts-no-loss` of the libraries.
