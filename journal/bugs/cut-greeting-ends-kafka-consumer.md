# cut-greeting-ends-kafka-consumer

**State.** Fixed.

**Found by** an independent test of the connectors.

**How it showed.** One connection to a fake broker was cut while it negotiated versions, at the start of `changes --follow --to kafka://`. The verb ended with "is TLS missing?".

**Cause.** franz-go takes a connection that ends before its first answer for a wrong setting of TLS or SASL, and does not try again. The verb ends if its first look at the topics fails.

**Fix.** The option `AlwaysRetryEOF` has such a request tried again like any other. A commit is still sent once.

**Cost.** A wrong setting is told after about 5 s, in the same words. A destination that can't be reached at the start still ends the verb.

**Test.** `TestAConsumerOutlastsACutGreetingAtItsStart` and `TestAConsumerEndsIfKafkaCutsEveryGreeting` in `test`. Neither has a real broker.
