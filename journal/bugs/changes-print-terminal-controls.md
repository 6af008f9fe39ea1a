# changes-print-terminal-controls

**State.** Fixed.

**Found by** an independent test of tokens.

**How it showed.** `waybill changes` printed C1 controls, DEL and bidirectional overrides from a client's text as they were.

**Cause.** It escaped only what JSON demands, unlike `list` and `export`.

**Fix.** Its lines go through `escape.JSON` too.

**Cost.** One more pass over each line.

**Test.** `TestLinesCannotSteerATerminal`.
