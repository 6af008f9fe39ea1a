# first-cursor-skips

**State.** Fixed.

**Found by** an independent test of the protocols, after 1.0.0.

**How it showed.** A consumer starts on a feed that has no event yet, and saves its cursor. While it is away three events are appended, the
feed is deleted (or expires), and a new one gets a fourth. The saved cursor then reads on in the new history with no word
of the three, where any later cursor gets REPLACED.

**Cause.** An empty history has no incarnation, and a cursor without one matched any later history.

**Fix.** Such a cursor names the moment at which the history was empty, and the end of every history leaves a note. The read is refused if there is one for its history since.
A read with `cursor=new` gets that cursor at once, and waits only with it. [The design](../feeds.md#before-the-first-event) has the other options.

**Cost.** About 40 bytes for each history that ends, for as long as outcomes are kept. A cursor that has not been renewed for so long may be refused though nothing was missed.
The new cursor needs format 4. The notes do not: to 1.0.0 they are completion records.

**Test.** `history_empty_test.go` in `owner`. The simulator's model of feeds now counts each field's ends, and has three planted bugs for that.
