# go-list-stays-on-refusing-node

**State.** Fixed.

**Found by** an independent test of the clients.

**How it showed.** While a new key for tokens had missed one node, Go's `List` and `Changes` ended at its refusal, and later lists went to it again.

**Cause.** One node's `UNAUTHENTICATED` was final.

**Fix.** Up to three other addresses are asked first. `Dial` still ends at the first node's refusal.

**Cost.** A bad token takes up to three more requests to be told so.

**Test.** `TestAConsumerLeavesANodeThatAloneRefusesItsToken`.
