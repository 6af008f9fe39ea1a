# backup-ends-with-its-first-token

**State.** Fixed.

**Found by** an independent test of the clients.

**How it showed.** `backup --follow` exited when its first token expired, although `--token-file` had long had a good one.

**Cause.** [The fix for consumers](consumer-outlives-its-token.md) covered only the verbs that read and write records. The operators' verbs read the file once.

**Fix.** They read it again when the nodes refuse their token. If it has another, the refusal counts as a passing one, and the request is made again. A first attempt sent the request again by itself, which missed the backup's streamed requests.

**Cost.** None. With no other token in the file, the command still exits.

**Test.** `TestAContinuousBackupOutlivesItsFirstToken`.
