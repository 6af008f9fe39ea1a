# consumer-outlives-its-nodes

**State.** Fixed.

**Found by** reading the code.

**How it showed.** A Go consumer found no node once all that it had started with were replaced in quick succession.

**Cause.** Pages tell of no nodes, and an idle stream asks for the map only once a minute.

**Fix.** `Changes` asks for the map every 2 s while it runs.

**Cost.** That request.

**Test.** `TestAConsumerOutlastsAllTheNodesThatItStartedWith`.
