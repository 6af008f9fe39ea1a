# keepers-change-under-a-rebooting-node

**State.** Fixed.

**Found by** an independent test of ordinary faults in a fleet.

**How it showed.** One of six nodes was dead, and an operator removed it while another rebooted. The shards that the two shared stayed stopped, and `node remove` hung.

**Cause.** The removal called for new keepers. The rebooted node answered the balancer a second before it asked the keepers, and the change erased the statements in that second. A replica in doubt makes no new one.

**Fix.** [The keepers stay](../keepers-during-a-repair.md) while a node that is down may vote, whoever else answers.

**Cost.** A dead node stays a keeper until its replicas have been rebuilt. The rebuild does not wait for that.

**Test.** `TestMachinesRebootThroughoutARemoval` in `internal/verify/sim`, and `TestRemovalWaitsOnlyForAChangeOfKeepersThatIsDue` in `internal/control/survey`.
