# go-list-stays-on-refusing-node

**State.** Fixed.

**Found by** an independent test of the clients.

**How it showed.** While a new key for tokens had missed one node, Go's `List` and `Changes` ended at its refusal, and later lists went to it again.

**Cause.** One node's `UNAUTHENTICATED` was final.

**Fix.** Up to three other addresses are asked first. `Dial`, and any call of a client that has no connection, had the same mistake, and ended 4 of 15 runs of the verb.
They now end once as many addresses have refused, or one has done so twice, as the others may be down.

**Cost.** A bad token takes up to three more requests to be told so, and about 2 s if two nodes of three are down. A dial may still end while the only node that would take the token is slow to shake hands.

**Test.** `TestAConsumerLeavesANodeThatAloneRefusesItsToken` and `TestADialEndsOnlyOnceNoOtherNodeTakesTheToken`.
