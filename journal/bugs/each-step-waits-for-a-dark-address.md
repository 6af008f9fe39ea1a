# each-step-waits-for-a-dark-address

**State.** Fixed. Nothing was lost.

**Found by** [an independent test](../runs/storage-and-repairs.md) of `node remove-zone`, before 1.4.0. `node remove` makes the same calls, and had the same fault.

**How it showed.** The manual says to give `--addr` an address in each zone. The first of them was in the lost zone, whose three machines answered no packet.
After 200 s the command had removed two of the three nodes, and the cluster was still `DEGRADED`. With only a live address, the whole command took under 20 s.

**Cause.** Each call began at the first address, and waited 30 s for it. For three nodes the command makes eight calls or more.

**Fix.** An address that has kept a call waiting in vain is asked last for five minutes (`admin/silent.go`).

**Left.** A command still waits 30 s, once, for each such address that comes before a live one. The case above now takes 43 s.

**Test.** `TestAnOperationWaitsOnlyOnceForAMachineThatIsOff` in `internal/control/admin`.
