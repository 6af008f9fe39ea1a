# commands-hide-silent-nodes

**State.** Fixed.

**Found by** an independent review of 1.4.0.

**How it showed.** Commands succeeded with a part of the answer.

| Command | What it hid | Now |
|---|---|---|
| `certs list` | A down node's certificate stopped showing as in use. | The row says "may be in use", and the command names the node and fails. |
| `node remove` | A certificate that only a silent node knew was not revoked. | The removal is done, and the command names the node and fails. |
| `catalog rebuild` | A node was left out if its map could not be read, or it could not be told. | The command names the node and fails. |
| `status`, `node may-stop` | A node that did not say which catalog it follows counted as following this one. | That is listed as a problem. |
| `catalog decide` | A node that the decision did not reach was not named. | The command names it and fails, unless its port is closed. |
| `restore --at` | A time-out on the newest manifest counted as damage, so the old cluster was sought only at older addresses. | Only damage is passed over. |

**Cause.** Each function that asks several nodes dropped their errors by itself.

**Fix.** Such a function returns the nodes that did not answer. In the catalog, `askNodes` does so for all of them.

**Cost.** Scripts that run these commands while a node is down now see them fail.

**Test.** `TestASilentNodeMayBeUsingItsCertificate` and `TestARemovalThatEndedHalfwayIsRunAgain` in `test`, `TestNodesThatDoNotAnswerAreNamed` in `control/catalog`, and `TestATimeOutOnTheNewestManifestIsNoDamage` in `control/backup/archive`.
