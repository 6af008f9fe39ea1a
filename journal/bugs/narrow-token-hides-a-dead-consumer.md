# narrow-token-hides-a-dead-consumer

**State.** Fixed.

**Found by** an independent test of tokens.

**How it showed.** A scanner's token asked under 256 names, and a stopped consumer's lag left the metrics, so its alert never fired.

**Cause.** All names shared 256 places, and the one that had been silent longest went first.

**Fix.** Names that are the same up to a slash, as a narrow token's are, have 256 places, and make room only among themselves. A node keeps 16,384 in all, and then takes no new ones.

**Cost.** A node's metrics may have more series.

**Test.** `TestNoConsumerHidesTheLagOfAnotherTokens`.
