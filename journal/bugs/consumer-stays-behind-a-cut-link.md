# consumer-stays-behind-a-cut-link

**State.** Fixed.

**Found by** an independent test of the clients.

**How it showed.** With one link between two nodes cut, runs without `--follow` failed. With two, consumers got nothing of some shards for as long as that lasted, though all had owners.

**Cause.** The node that was asked could not reach those owners, and listed their shards as `stuck`. A page is a success, so no consumer left it.

**Fix.** A node that finds another silent tries it through a third, and sends its queries that way until the link works again. To have consumers leave would take four libraries and every user's own, and no node may reach all.

**Cost.** Those replies cross two links. A dead node costs one more empty query each time that it is tried.

**Test.** `TestChangesGoRoundACutLink`.
