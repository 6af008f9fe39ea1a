# memory-high-is-ignored

**State.** Fixed.

**Found by** an independent review of 1.4.0.

**How it showed.** Under systemd's `MemoryHigh=`, a node would take its default of 2 GiB and be throttled.

**Cause.** `memoryLimit` read only the hard limit.

**Fix.** It reads `memory.high` too.

**Test.** A row of `TestTheDefaultBudgetFitsTheContainer` in `cmd/waybill`.
