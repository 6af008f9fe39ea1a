# restored-outbox-after-recovery

**State.** Fixed.

**Found by** an independent test of the Go library's fixes.

**How it showed.** An outbox's files were restored within a day of a forced recovery, and a write of $40 came to $80.

**Cause.** Below a forced recovery's fence every look-up says `LOST`, and none `SUPERSEDED`. The outbox took that for "not kept so long", and looked back less far.

**Fix.** `LOST` from a look-up names, in `position`, a later record of that client. The outbox retries that id.

**Cost.** None. Nodes of 1.0.0 name none.

**Test.** `TestARecoveryDoesNotHideAWriteFromFilesThatWentBack` in `client/outbox`.
