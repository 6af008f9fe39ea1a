# status-advises-no-rebuild

**State.** Fixed.

**Found by** [an independent test of the rules of trust](../runs/trust.md).

**How it showed.** The disks of two of the catalog's three members were put back. All nodes ran, the catalog stayed down, and `status` said no more than that.

**Cause.** Such members are disowned, and only a working catalog can replace them. Each node reported that it had no member, but `status` did not count those.

**Fix.** If the rest are no majority, it names them and `waybill catalog rebuild`. The rebuild stays an operator's act, as the right disks may only be unmounted.

The catalog's chores failed in silence too. A failure to compact it, to end its alarm or to record a member's address is now logged. A request for the map, or for a recovery or a restore, is refused if it has a malformed number,
and a node at a new address waits if it can't read another's word on the old one, which it used to take for "vacant".

**Test.** `TestStatusAdvisesARebuildOnlyIfMostMembersAreLost` in `internal/control/admin`, and `TestMalformedRequestForTheMapIsRefused` in `internal/control/catalog`.
