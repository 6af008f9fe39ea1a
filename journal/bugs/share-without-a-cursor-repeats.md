# share-without-a-cursor-repeats

**State.** Fixed.

**Found by** an independent review of the destinations. It then showed on PostgreSQL, and on the fake broker.

**How it showed.** Several prefixes or parts shared a table or a topic, and the cursor of one was removed. Its consumer began afresh, and so would bring its changes again.

**Cause.** A destination looked for changes without a cursor only if it had [no cursor at all](topic-without-a-cursor-repeats.md). On Kafka it also looked no further than the first open transaction.

**Fix.** A share without a cursor begins only if the destination has no change with its prefix in its shards. Kafka's is searched to its very end, and waits for open transactions only if it holds such a message.

**Not chosen.** A list of the shares that have begun would spare the search. But it would lie beside the cursors and go with them, and older destinations have none.

**Cost.** A new prefix or part reads the whole table or topic before its first page. So [only the steps of that search](silent-search-hangs-the-verb.md) have a time limit, and it holds no lock that another consumer needs.

**What it can't see.** A share whose changes are gone with its cursor looks new, and so does a `--cursor-file` that is removed.
PostgreSQL's search is made at the start: it misses a second consumer that begins, commits and loses its cursor before the first has put a page.

**Tests.** `TestAShareThatHasLostItsCursorIsRefused` and `TestAnOpenTransactionHidesNoChangesThatHaveLostTheirCursor`.
