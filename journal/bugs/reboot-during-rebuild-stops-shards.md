# reboot-during-rebuild-stops-shards

**State.** The promise that it broke is withdrawn, and in format 8 the wait stays. Nothing is lost. In format 9, [statements](../statements.md) end it on five nodes or more (`TestMachineRebootsAmidARebuild`).

**Found by** an independent test of the core.

**How it showed.** n5 had been dead for over a minute, and was [sidelined](../sidelining.md). While its replicas were rebuilt, n3 lost power for two seconds. The shards that were changing members then waited for n5, though the manual said that a reboot needs no word from it.

**Cause.** No voter was spared while any player's log had a change of members, as that might reinstate it. A joint group also reinstated all voters. So a drain, a move or a change of `replicas` did the same.

**Fix.** To narrow those two rules would have spared more voters, and to spare one [loses writes](../no-sidelining.md). So none is spared, and the manual says so.

**Cost.** Every shard that the rebooted node shares with the dead one waits, and not only those that are changing. That is the rule of 1.1.0. `waybill node do-without` ends the wait, and loses nothing if the disks are sound.

**Test.** `TestRebootWaitsForAVoterThatIsLongAway` in `internal/verify/sim`.

**Also.** An independent test found that a plain restart of one node began the minute before sidelining again, so that a later reboot stopped shards as well. That went with sidelining, and the wait is now the same as here.

**Left, with statements.** Beside a dead voter, so many disks may be replaced that [the keepers must change](../keepers-during-a-repair.md#when-the-keepers-may-change). That erases all statements, and a machine that reboots in the next second or two waits for the dead one.
`status` warns meanwhile. A fix needs statements that are held under both lists of keepers at once, and was not tried. `test/known/reboot-during-rebuild-stops-shards` plays it, and is expected to fail.
