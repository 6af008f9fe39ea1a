# small-log-overtakes-a-quick-consumer

**State.** Open in part.

**Found by** an independent test of the clients.

**How it showed.** `--retained-log` kept a minute of an even load, and `keep-log` was the default. Ten of ten consumers from `oldest`, at 2.3 times the writers' rate, got `TRIMMED` within 10 s. Nothing was skipped in silence.

**Cause.** The first round's stride is to be half of the head start. It came from `keep-log`, while the head start comes from what the log really holds.
Since [a shard keeps the turn for a whole stride](hot-shard-overtakes-a-quick-consumer.md), the last shards waited for longer than their head start.

**Fix.** The stride also follows how long each log lasts, which its replica already tells (`changes/rounds.go`).

**Cost.** A few more short rounds on such a log.

**Left.** On real nodes, three of five such consumers still got `TRIMMED` within 6 s. Under a moving hot key, two of nine did, at 3 and 4.5 times the writers' rate. By reading, the head start of 7.5 s counts from the last volume that was deleted, and a volume holds up to 10 s. So a consumer can start in the one that goes next.
Not built: to start after that volume, which would leave more changes out than the manual says.

**Test.** `TestALogThatIsCutForRoomOvertakesNoConsumerThatIsTwiceAsFast`. `test/known/small-log-overtakes-a-quick-consumer` shows what is left, and is expected to fail.
