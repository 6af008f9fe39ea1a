# applied-write-exits-1

**State.** Fixed.

**Found by** an independent test of the Go library, after 1.0.0.

**How it showed.** The write verbs promise the exit status 1 only "if the request was invalid or never sent", so a script may issue such
a write again. They also exit 1 for a write that has applied:
A. with --json, when the answer cannot be printed (the disk under the script's log is full);
B. when an id is resent with --client and --seq, as the advice after UNKNOWN says, and no node is in reach;
C. the same for `cancel` and `outcome`.
The library calls B unknown: "a saved write was sent by someone, even if not by this call".

**Cause.** A failed dial, and a failed print, were plain errors whatever the verb knew of the id.

**Fix.** With `--client` and `--seq`, no node in reach means `UNKNOWN` and status 4, after the whole `--timeout`. If the answer can't be printed, standard error has it, and the status is still the outcome's.

**Cost.** With an id and a wrong address, the verb now waits 15 s and not 3.

**Test.** `cmd/waybill/testdata/script/truth.txtar`.
