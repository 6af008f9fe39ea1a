# kafka-segment-below-a-hosted-minimum

**State.** Fixed. It was shown only on a fake broker that had been given the reported rule.

**Found by** an independent reading of the code.

**How it showed.** The topic of cursors was created with segments of 32 MiB, and a hosted Kafka is reported to refuse less than 50 MiB. The error named neither the topic nor the broker's reason.
Both topics also took the broker's default replication, which is 1 in Apache Kafka. A broker that lost its disk could then lose changes, while the cursor on another broker stayed ahead of them.

**Fix.** The segments have 50 MiB, and the error has the topic and the reason. A new topic gets three replicas, or one on each broker if there are fewer. Topics that exist are not changed.

**Test.** `TestTopicsMeetAHostedMinimumForSegments`, `TestARefusedTopicIsNamedWithTheBrokersReason` and `TestNewTopicsOutliveABroker`.
