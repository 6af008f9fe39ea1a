# write-ignores-timeout-behind-another

**State.** Fixed.

**Found by** an independent test of the libraries, after 1.0.0.

**How it showed.** A device is offline (here: its nodes are stopped), and its outbox holds one write. The program calls client.write
with a time-out of 2 s on the same client. The call waits for the client's turn, which the outbox holds for as long as the
outage lasts, and that wait heeds neither the time-out, nor Java's interrupt, nor TypeScript's signal.

**Cause**, by the lines of 1.0.0. The wait for the turn has no deadline: clients/python/waybill/client.py:45, :59, :104; clients/java/.../Client.java:38, :106, :116; clients/typescript/src/client.ts:119-123. The outbox holds the turn with no deadline at all.

**Fix.** A deadline, a signal, an interrupt or a close ends the wait for a turn, and an outbox takes no turn. A renewal of the token is waited for 10 s at most. On Python 3.10, whose timed waits go by the wall clock, waits poll instead: no test runs that version.

**Cost.** A renewal runs on another thread in Java and Python.

**Test.** `waits-end` and `renewal-hangs` in `clients/conformance`.
