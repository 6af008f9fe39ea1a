# late-commit-doubles-kafka-page

**State.** Fixed.

**Found by** an independent test of the clients.

**How it showed.** A connection to a fake broker of Kafka 3.9 stalled with a commit on it. A `read_committed` reader then got about 2,500 of 10,000 changes twice, and the verb exited 0.

**Cause.** franz-go sent the commit again on another connection. Before Kafka 4.0 all of a producer's transactions share an epoch, so the first copy committed the next page's changes, without their cursor.

**Fix.** A commit is sent once. After any failure the sink is opened again, which takes a new epoch before it reads the cursor.
An opening commits too, and the first one's failure used to end the verb. Once the brokers have answered it is now tried again, unless they refuse it. One that runs out of time gets longer, as a page does.

**Cost.** A commit that fails harmlessly, as when its coordinator moves, costs a second, an opening and its page.

**Test.** `TestALateCommitCannotEndALaterPage`, `TestAConsumerOutlastsALostCommitAtItsStart` and `TestAnOpeningOfKafkaThatRunsOutOfTimeGetsLonger` in `test`. None has a real broker.
