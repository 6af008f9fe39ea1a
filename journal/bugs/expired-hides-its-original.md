# expired-hides-its-original

**State.** Fixed.

**Found by** an independent reading of the clients, after [cold-start-on-fast-clocks](cold-start-on-fast-clocks.md).

**How it showed.** Wrong clocks expire an id early, and the answer carries its result in `original`. Go's calls, the asynchronous writes and all four outboxes passed that over, and looked the id up. If its outcome had gone by then, the caller was told that nobody knows.

**Cause.** Only the plain calls of Java, Python and TypeScript read the field.

**Fix.** Each library puts the original in the answer's place before its outbox's machine, or Go's session, acts on it. That saves a look-up. A Go client with `ReportExpired`, as the command line is, still reports the window as it is.

**Test.** The conformance case `expired-early`.
