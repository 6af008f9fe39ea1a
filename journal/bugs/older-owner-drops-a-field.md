# older-owner-drops-a-field

**State.** Fixed for this program and later ones. 1.0.0 itself is shut out by format 4.

**Found by** a reading of [upgrades.md](../upgrades.md). Fifteen tries on real processes did not show it.

**How it could show.** After `upgrade finalize`, the old program is started on an old copy, and owns a shard for a moment before it gets the map.
It drops the field of a forwarded write that it does not know, such as `then`, and applies the rest.

**Cause.** Only the client port refused unknown fields. And a packet had a new version only if its heartbeat had a new figure, so the old program was kept out by accident, or not at all.

**Fix.** From format 4 on, every packet names the format in use, and a program reads none beyond its own (`wire/packet.go`). So it gets no vote, entry or call.
An owner also refuses a forwarded request, or a delivered follow-up, with a field that it does not know. An entry of an unknown kind already stopped its replica's node.

**Cost.** A forwarded request that is not a plain one is read twice.

**Test.** `TestPacketOfALaterFormatIsNotRead` in `internal/engine/wire`, and `TestForwardedWriteWithAnUnknownFieldIsNotTaken` in `internal/engine/route`.
