# kafka-rights-of-the-manual-are-too-few

**State.** Fixed.

**Found by** an independent test of the clients, on Apache Kafka 4.0.2 with its standard authorizer.

**How it showed.** A user with the rights that the manual named could not start `changes`, and the error named neither the topic nor the right.

**Cause.** The command checks both topics' settings, which takes the right `DescribeConfigs`. `Read` and `Write` do not imply it.

**Fix.** The manual and the error name that right. The command still refuses to start without it, since unchecked settings can lose changes.

**Cost.** None.

**Test.** `TestAMissingRightToATopicsSettingsIsNamed`.
