# waiting-writes-take-the-last-places

**State.** Open. No answer is wrong, and it has shown only with limits that no node has.

**Found by** [the simulator's seeds with parts](../locks-by-evidence.md#what-is-left), in one of 5,000 in format 10, 8109900000055003208.

**How it shows.** The cluster has not worked off its backlog 45 s after the faults have ended. About one write ends each second, and 4,122 calls are refused as `OVERLOADED`.

**Cause.** The seed shrinks the calls that an owner, a round and a route may hold to one or two each. A real node allows thousands.
Writes that wait for `after` take those places, and keep out the writes that they wait for.

**Tried.** We let deliveries pass the route's limit, so that the ends of locks could not be kept out. The seed still failed, and that change was dropped.

**Test.** `test/known/waiting-writes-take-the-last-places` plays the seed. A change that only gives the seed another history is no fix.
