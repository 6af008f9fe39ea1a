# lone-node-cuts-its-log-in-silence

**State.** Fixed.

**Found by** an independent test of the operator's tools. 1.0.0 has it too.

**How it showed.** One founder, with the default `--replicas 3`, acknowledged a write and was killed. The end of its log was garbled. It cut that off and served on, so a record read 40 for 80.

**Cause.** Only the setting `--replicas 1` made a damaged end final. A sole voter under any other setting waited for the word of its peers, and had none.

**Fix.** That of [blanked-tail-loses-writes](blanked-tail-loses-writes.md): a sole voter whose log was cut waits for itself, until `waybill node do-without --accept-loss`. That goes by each shard's voters, so it also holds while such a cluster grows.

**Cost.** It serves nothing until then, even if nothing acknowledged was lost.

**Test.** `TestLoneNodeOfThreeWantedWaitsWithAGarbledLog` in `test`.
