# java-error-stops-an-outbox

**State.** Fixed.

**Found by** an independent reading of the clients.

**How it showed.** A gateway answered with deeply nested JSON, and the parser's stack overflowed. Java's outbox sent nothing more until it was opened again. By the code, any other `Error` in a call did the same, also to asynchronous writes.

**Cause.** A call caught only `RuntimeException`, so the machine never heard that it had ended.

**Fix.** Any `Error` ends the call as silence. Such an answer now counts as no node's in plain calls too, as in Python and TypeScript.

**Test.** The conformance case `outbox-answer-nested`.
