# skip-rule-drops-new-changes

**State.** Fixed.

**Found by** an independent test of the clients.

**How it showed.** The manual said to skip a printed change whose key and position had been seen. After a restore, a reader that did so dropped 30 of 30 new writes.

**Cause.** A restored shard gives its positions out again. Rows and Kafka's messages had a `lineage` for that. Printed lines had none, nor had the pages of Java, Python and TypeScript.

**Fix.** They all have it, and the rule names it. A reader that refuses unknown fields must allow this one.

**Test.** `TestThePageThatWasBeingPrintedIsPrintedAgain`. None checks the three libraries' field.
