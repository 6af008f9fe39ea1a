# Changes that start at a time

A consumer could start only at the oldest change, at the present, or from the records. In a trial as a user, getting one recent change took reading 1,000,002.

## How the time travels

| Option | Verdict |
|---|---|
| A new field of the request | Rejected. A node of 1.3.0 skips a protobuf field that it does not know, and would start at the oldest change without a word. |
| The field `until` | Rejected. Libraries already send it, with another meaning. |
| **A time in RFC 3339 as the `cursor`** | Chosen. No cursor has a colon, so the two can't be confused, and a node of 1.3.0 refuses the time as `MALFORMED`. The first page's cursor takes its place. |

## How a place is found

A log's time never goes back, so a replica finds the place by a binary search over indexes (`engine/changes/since.go`). That needs no new bytes on disk.
An index of times in the long log would save some reads, but is not worth a change of its files for something that a consumer does once.
In a test with a log of 1,000,000 entries, the search and the page took at most 22 reads. On a real node each read fetches one block. The search has not been timed on a large, cold log.

The place is just after the last entry that the replica can show to be earlier than the time. A gap or an entry without a time can only make the place earlier, and the
node drops the changes that are before the time. The cursor keeps the time for that purpose, so a time in the future works too.

If a replica has no earlier entry, its log may have lost changes that the consumer wants. The other voters are then asked, and the answer is `TRIMMED` only if none has such an entry.
The exception is a log that still has the first entry of a shard that was never recovered or restored.

## Idle shards

The first design assumed that every shard has recent entries. In fact a shard stopped logging once its last outcome had been dropped. After days of rest, its next entry would
be the only one in its log, and one such shard would get every earlier start refused. The ages of the log's volumes can't settle the question, because a damaged
volume looks like a trimmed one. So in format 9 an idle shard logs the time once an hour, as a shard with outcomes already did.

## What is not tested

The simulator's consumers do not start at a time. A test with 3,000 random logs covers gaps and replicas that differ, and `test/changes_since_test.go` kills real nodes under load.

[The manual](../docs/clients/changes.md#start-at-a-time) says how to give a time, and when one is refused.
