# variable-accepts-a-loss

**State.** Fixed.

**Found by** an independent test of the operator's tools, by reading.

**How it showed.** With `WAYBILL_ACCEPT_LOSS` set, `shard recover`, which should only have said what it would lose, went ahead. `salvage` and `catalog rebuild` took that variable too, and `detach` took `WAYBILL_ANYWAY`.

**Cause.** Any flag comes from the environment unless it is marked, and only some commands had marked these two.

**Fix.** All of them do.

**Cost.** A script that set those variables must give the flags.

**Test.** `TestNoVariableAcceptsALoss` in `cmd/waybill`, which goes through every command.
