# refused-run-bars-the-table

**State.** Fixed.

**Found by** two independent tests, of the clients and of tokens.

**How it showed.** `--part 1/10` on 8 shards was refused, but had split the cursor into ten. The working consumer ended, and no share could use the table again. A forgotten `--prefix` left an empty cursor that barred the right command. On Kafka the claim of a refused run did the same.

**Cause.** Opening a destination committed the share, before the cluster had judged it.

**Fix.** Only a page makes a share count. PostgreSQL adds or splits rows with the first, and an empty cursor bars nobody. A split commits just before that page, or it would never win against a consumer that is still running.
On Kafka a share that begins fences off those that overlap it and have only a claim, and then reads again.

**Cost.** Of two overlapping consumers that start together, the loser is refused a moment later. Cursors that were split by mistake before this fix stay split.

**Test.** `TestAShareThatBringsNoPageBarsNoOther`.
