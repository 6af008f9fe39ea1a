# kafka-parts-exit-at-their-first-start

**State.** Fixed.

**Found by** an independent test of the clients, on three brokers of Apache Kafka 4.0.2.

**How it showed.** Four consumers with `--part` were started together on a new topic. Some exited with `UNKNOWN_TOPIC_OR_PARTITION`.

**Cause.** A consumer that lost the race to create the topic asked a broker that had not heard of it yet. The fake broker has no such lag.

**Fix.** A broker's passing refusal during the check of the topics now makes the consumer start again, as one during the search for its cursor does.

**Cost.** None.

**Test.** `TestAConsumerWaitsForABrokerToHearOfANewTopic`. On the real brokers, all 20 consumers then ran.
