# new-client-meets-a-stranger

**State.** Fixed in part.

**Found by** following up [clients-leave-a-cluster-that-answers](clients-leave-a-cluster-that-answers.md).

**How it showed.** One of a new client's three addresses led to another cluster, and there was no TLS. If it tried that one first, its writes were confirmed there.

**Cause.** The first answer told a client which cluster is its own.

**Fix.** Without TLS, all four libraries first ask up to four more of their addresses. They go on once over half name the same cluster, or if none names another in time.
Otherwise they send nothing, and say why, until over half agree and none contradicts.

**Not chosen.** To go with the majority would spare that wait. But if two of three addresses were given away, every client would then write to the stranger, also one that had met its own cluster first.

**Tried.** Go's library waited a second, as the others do. `TestAPausedNodeDoesNotHoldUpADial` then took 1.25 s for its 0.25. So it waits a quarter, and not again for an address that it is dialling.

**Cost.** Without TLS, a new client with several addresses makes a few short connections more, and waits for them. If half of its addresses are silent, that takes all of the second or the quarter, and a first call with less time fails.

**Left.** Only the stranger answers in time, or it has most of the addresses. Two histories look the same then. In both, the client has the addresses A, B and C, of which only A answers.
In one, A is its cluster, which has a majority without B and C, and the write must go there. In the other, A was given away and B and C are cut off, and it must not. No wait is long enough to tell them apart.
With TLS nobody is asked, so clusters that share an authority are told apart only by the names in their certificates. Go's lists and changes do not wait for the check in a client from `New` that has yet to connect.

**Tests.** `TestANewClientThatFirstMeetsAStrangerSendsItNothing` in `client`, and the conformance case `stranger-comes-first`. `test/known/new-client-meets-a-stranger` shows what is left, and is expected to fail.
