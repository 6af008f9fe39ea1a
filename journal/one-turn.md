# One turn for all shards

A busy node now gives all its owners their calls in the same round, once in a lap. At 330,000 writes a second that took a write from 30.9 and 30.5 µs to 26.3 and 26.2.
