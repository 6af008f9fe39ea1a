# dns-outage-and-a-blip

**State.** Fixed.

**Found by** an independent test.

**How it showed.** The name server failed, which cost nothing. Then the network dropped all for a second. No node had stopped or moved, but no shard had an owner until the names were back.

**Cause.** Every dial needed an answer, and nobody remembered the last.

**Fix.** [A dial goes where the name last led](../names.md).

**Cost.** A process that starts during the outage still waits for the names.

**Test.** `TestAClusterOutlastsItsNameServerAndABlip`, in `test/names`.
