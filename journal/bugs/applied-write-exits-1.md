# applied-write-exits-1

**State.** Open.

**Found by** an independent test of the Go library, after 1.0.0.

**How it showed.** The write verbs promise the exit status 1 only "if the request was invalid or never sent", so a script may issue such
a write again. They also exit 1 for a write that has applied:
A. with --json, when the answer cannot be printed (the disk under the script's log is full);
B. when an id is resent with --client and --seq, as the advice after UNKNOWN says, and no node is in reach;
C. the same for `cancel` and `outcome`.
The library calls B unknown: "a saved write was sent by someone, even if not by this call".

**Cause**, by the lines of 1.0.0. B, C: cmd/waybill/connect.go:42-53 and 59-62: a failed `dial` is a plain error whatever the verb knows of the id, and it has 3 s, not --timeout. The library gets this right (client/request.go:172-174: "A saved write was sent by someone, even if not by this call"). A refused token at the dial (connect.go:48) takes the same path. A: cmd/waybill/receipt.go:80-82 returns the printing error in place of the outcome.

**Fix.** None has been tried yet.

**Test.** `test/known/applied-write-exits-1`, which is expected to fail.
