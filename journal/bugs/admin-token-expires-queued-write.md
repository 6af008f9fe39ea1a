# admin-token-expires-queued-write

**State.** Fixed.

**Found by** an independent test of the clients, after 1.0.0.

**How it showed.** An outbox ran for longer than `--keep-outcomes` with an admin's token of another name, and then got its own. Its write ended as `EXPIRED`, and never applied. All four libraries.

**Cause.** The look-up before an id was taken to show that the token may write. But an admin may look up any name's ids, so the write got an id, which aged while each copy was `FORBIDDEN`.

**Fix.** Before the first id under each token and name, the outbox cancels an id of that name with the lowest `seq`. That needs the same right as a write, and changes nothing. (One with the present time got stuck if time stepped back.)
No id is ever dropped. To drop one after `FORBIDDEN` would have made a new one at each try, and one lost answer or kill in a weekend would have left it to expire.

**Cost.** Two round trips for each token, and each time that an outbox is opened. Go may make them for each write that starts at that moment. A gateway must pass cancels.

**Test.** `outbox-refused-token` in `clients/conformance`.
