# silent-search-hangs-the-verb

**State.** Fixed.

**Found by** an independent test of [the search for changes without a cursor](share-without-a-cursor-repeats.md), which had caused it.

**How it showed.** At a first run, the connection to PostgreSQL fell silent behind a proxy. The verb still waited after 7 minutes, without a word, though the table was empty and a new connection would have worked.

**Cause.** The search was one statement, which may read the whole table, and so had no time limit.

**Fix.** It goes through a cursor, which yields a row for every 50,000 that it passes. Each step has a page's time. After one that runs out, the verb says so and connects again, with more time.

**Not chosen.** A page's time for the whole search. No new share could then begin in a table that takes over 14 minutes to read.

**Cost.** A round trip for each step. The search uses no index and no parallel workers, and starts over on a new connection.

**Tests.** `TestASearchOfATableGivesUpOnASilentConnection`. `TestASearchOfManyStepsReachesTheLastRow` guards the steps.
