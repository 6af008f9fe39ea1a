# json-answers-print-terminal-controls

**State.** Fixed.

**Found by** an independent test of 1.4.0.

**How it showed.** With `--json`, a failed condition printed another client's state with its control characters.

**Cause.** `printAnswerJSON` had an encoder of its own, which did not escape them.

**Fix.** Answers, messages and the report of `audit` all go through `printLineOfJSON`.

**Test.** `TestAnAnswerInJSONCannotSteerATerminal` in `cmd/waybill`.
