# write-ignores-timeout-behind-another

**State.** Open.

**Found by** an independent test of the libraries, after 1.0.0.

**How it showed.** A device is offline (here: its nodes are stopped), and its outbox holds one write. The program calls client.write
with a time-out of 2 s on the same client. The call waits for the client's turn, which the outbox holds for as long as the
outage lasts, and that wait heeds neither the time-out, nor Java's interrupt, nor TypeScript's signal.

**Cause**, by the lines of 1.0.0. the wait for the turn has no deadline: clients/python/waybill/client.py:45, :59, :104; clients/java/.../Client.java:38, :106, :116; clients/typescript/src/client.ts:119-123. The outbox holds the turn with no deadline at all.

**Fix.** None has been tried yet.

**Test.** `test/known/write-ignores-timeout-behind-another`, which is expected to fail.
