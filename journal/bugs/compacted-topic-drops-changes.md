# compacted-topic-drops-changes

**State.** Fixed.

**Found by** an independent test of the clients, by reading.

**How it showed.** The verb took a topic of changes with `cleanup.policy=compact`, and left the policy of a new one to the brokers. Compaction keeps only a key's last message, and a change does not sum up the earlier ones.

**Cause.** Only the policy of the cursors' topic was set and checked.

**Fix.** The verb makes the topic with `delete`, and refuses one that is compacted.

**Cost.** Whoever has such a topic must change its policy.

**Test.** `TestATopicOfChangesIsNeverCompacted` in `test`.
