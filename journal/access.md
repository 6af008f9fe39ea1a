# Narrow tokens, and revoked certificates

A token can be limited to prefixes and operations, and a node's certificate can be revoked. Both close holes that an independent review found:
one depot's token deleted another depot's cash, and a removed node's certificate joined again and was given four shards. `token revoke` of that node's name had said "revoked".

## One check

All rules are methods of `token.Grant`. A write is judged from its brief, which both the plain path and the decoded one make, so the rule for keys, operations and follow-ups is written once.
The stream's cached replies need no check: a stream has one token for life, and remembers only writes that were allowed.

    go test ./internal/auth/token -run '^$' -bench ForbidsBrief -count 3

| Token | ns for a write of two operations, in three runs on a crowded machine |
|---|---|
| wide | 17 to 22 |
| two prefixes | 32 to 43 |
| and `--ops`, by unpacking the operations again | 90 to 101 |
| **and `--ops`, by a set of kinds that is noted as they are packed** | 33 to 40 |

None allocates. Noting the kinds costs every write a look-up in a table for each operation, which these figures leave out.

**A leak that we had not expected.** We looked for other keys' text in changes, and found none. It was in the cursor: a consumer that starts from the records kept the last key that was *scanned*, in or out of its prefix.
With pages of one byte, a narrow token could have listed every key. The scan now starts at the prefix and ends after it, which also spares it the rest of the store.

**Older programs** ignore claims that they don't know, and would take a narrow token for a wide one. So it has another audience.

## A queued write that is out of scope

A token can become narrower while a write is unanswered. The refusal then says nothing of the first copy.

| Option | Why not |
|---|---|
| Wait for a wider token, as for a wrong name | One wrong key holds up its shard for ever. |
| End it as invalid | Wrong if the first copy applied. A program would collect the $40 again. |
| End it as unknown | True, but the common case is a mistyped key, and each would need a person. |
| Let a name cancel and look up its ids under any key | Simple, but a look-up outside the scope would show that record's totals. |
| **Refuse those, unless the caller says that the fate suffices** | Chosen. It costs one field in the id, and one in the answer that tells a scope from a wrong name. |

The outboxes already cancel a write that is invalid, so their rules changed in two conditions. The second: an id that is merely dead does not end such a write, as a copy of the file may have given it another under the wider token. It takes a claim first.
Only the chosen option was built. A completion record has no key, so a name can still read its own old results through another key of the shard. Closing that would cost bytes in every record.

## Certificates

| Option | Why not |
|---|---|
| Revoke a name up to a date, as for tokens | The date is the issuer's word. [Tokens have taught us](bugs/token-dated-ahead.md) that this spares some and locks others out. |
| Keep the certificates in the map | Each renewal would be an edit, and nothing could be revoked while the catalog is down. |
| **Spread a list of serial numbers, good and revoked** | Chosen. A standing only rises, so lists merge in any order. |

Good certificates are listed so that the removal of a dead node finds all that it ever showed. No entry is dropped, since a node with a slow clock would take an expired certificate. Each is about 100 bytes.
Lists pass only within a lineage, or removing nodes from a recovered copy could lock the originals out.

- **The removal comes first, and then the revocation.** The node that is asked may be the one that goes, and needs its certificate for the edit. A retry that finds the node gone still revokes.
- **The peer port lets a revoked certificate finish its handshake**, and gives it one refusal. A removed node can no longer fetch the map that would tell it to stop.
- **etcd** takes a list of revoked serial numbers, and checks no signature on it. But it checks only new connections, so members restart, as they do for a new `ca.pem`.
  It also checks only those who dial it, and would go on dialling a revoked member. So the others look at that one's certificate, and remove it.
- **`--in-use` is off**, because a wrong line from `certs list` would cut a sound node off for as long as it takes to renew it. Give it when a running node is in the wrong hands.

### Under load

Four nodes and the load shared three cores of a crowded machine, at 3,000 writes a second from 300 scanners and 10 hub servers (`waybill bench --addr`). We renewed and revoked three certificates, and then removed the fourth node.
No answer was wrong. The catalog took an edit 0.8 to 1.3 s after each revocation began. Each row is one run:

| Version | Longest write in the revocations, ms | In the removal |
|---|---|---|
| all links hang up, as they did for a new `ca.pem` | 201 | 1,015 |
| only those with the certificate's node | 109 | 1,060 |
| **and a removed node has up to 3 s to stop** | at most 80 | at most 80 |

A removal that revoked nothing took 68 and 98 ms. We guessed wrong twice about the extra second: it was not the other links, nor that the node heard of its removal late.
A stopping node still forwards its last clients' calls, and we had cut it off. A node that is asked to remove itself can't wait for its own end, so its clients may still lose that second.
