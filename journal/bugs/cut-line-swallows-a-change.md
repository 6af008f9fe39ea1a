# cut-line-swallows-a-change

**State.** Fixed.

**Found by** an independent test of the clients.

**How it showed.** A full disk cut the first line of a page short. The next run printed the page straight after that stump, so no whole line had its first change.

**Cause.** Nothing ended the stump.

**Fix.** A page that is printed again begins with a line break.

**Cost.** An empty line, if none was cut.

**Test.** `TestThePageThatWasBeingPrintedIsPrintedAgain`.
