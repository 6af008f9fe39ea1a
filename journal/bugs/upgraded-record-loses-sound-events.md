# upgraded-record-loses-sound-events

**State.** Open. 1.0.0 does the damage, and no replica has the events by the upgrade.

**Found by** an independent test of the fix of [upgraded-record-fails-every-node](upgraded-record-fails-every-node.md).

**How it showed.** In a history of over 32 events, 1.0.0 lost a write and gave its position out again after a checkpoint. All three replicas then lacked 30 other acknowledged events. After the upgrade, `from=33` answers `TRIMMED`, and `last=50` gives one event in silence. So such a gap need not be one replica's alone.

**Cause.** [same-size-patch-is-lost](same-size-patch-is-lost.md), in 1.0.0.

**Fix.** None was tried.

**Test.** None yet.
