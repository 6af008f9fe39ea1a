# halted-node-says-retired

**State.** Fixed. No release has it.

**Found by** an independent test of the clients. [An earlier fix](old-machines-serve-while-they-confirm.md) caused it.

**How it showed.** A node heard of a recovery while its catalog was down. For 6 s its `/readyz` said "the cluster is retired", and verbs advised to ask a restored cluster that did not exist.
By reading, `restore` would have taken those words from a node with other keys for proof that it serves no more, though it may go on when its catalog answers.

**Cause.** A node halts by giving its core a map that is marked as retired, and passed on the core's reason for not being ready.

**Fix.** A node says so only if its real map is retired, and otherwise that it has halted (`publishStatus` in `node/rounds.go`). `/readyz`, the log, the verbs and `restore` all go by that one reason.

**Cost.** A halted node [no longer sent its clients away](clients-stay-on-a-halted-node.md), which is fixed too.

**Test.** `TestRehearsedDiskOverrulesNobody` in `test`, by the log of a node that a dispute has halted.
