# failed-first-page-moves-the-start

**State.** Fixed.

**Found by** an independent test of the clients.

**How it showed.** PostgreSQL restarted before the first page of `changes --follow --from now` had committed. The command carried on, and never copied the five writes that were made until PostgreSQL was back.

**Cause.** The destination still had no cursor, so the next request said "now" again, and got a later start.

**Fix.** The command keeps the page that fixed its start. If the destination has no cursor when it is opened again, the command puts that page once more, and goes on from it.

**Test.** `TestAStartAtThePresentOutlastsAFailedFirstPage` in `test`.
