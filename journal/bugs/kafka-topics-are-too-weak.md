# kafka-topics-are-too-weak

**State.** Fixed.

**Found by** an independent review of 1.4.0. It was found by reading, as no real broker could be had.

**How it showed.** Topics that were made while a broker restarted kept two replicas for good. With the default `min.insync.replicas` of 1, a lone leader could acknowledge a page and then lose it, while the cursor lived on.

**Cause.** The number of replicas came from the brokers that were listed, and the setting was neither set nor checked.

**Fix.** The command asks for three replicas or the brokers' higher default, and for fewer only after a refusal. It sets `min.insync.replicas` to at least 2, and refuses a weaker topic unless there is only one broker.

**Cost.** Topics that 1.4.0 made need the setting before the command goes on. On two brokers, changes wait while either is down.

**What is left.** A controller that places replicas only on live brokers still gives two replicas during a restart. Both must then acknowledge.

**Test.** `TestNewTopicsOutliveABroker` and `TestATopicThatOneBrokerMayAcknowledgeIsRefused` in `test`, against a fake broker.
