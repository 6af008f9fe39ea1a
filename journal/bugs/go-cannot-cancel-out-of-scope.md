# go-cannot-cancel-out-of-scope

**State.** Fixed. No answer was wrong.

**Found by** [the last independent check of 1.4.0](../runs/promises-1.4.0.md).

**How it showed.** A Go client with a narrow token wrote to a key outside that token, and had to send the write twice. The write ended as `ErrUnknown`, and neither `Retry` nor `Cancel` could settle it.

**Cause.** After a second attempt, a refusal of the token leaves open whether the first was let in (`mayHideAWrite` in `client/request.go`). A cancel with `fateSuffices` would tell, but the plain Go client never set that field.

**Fix.** Every cancel of the Go client sets that field, so `Cancel` settles the write. The write itself and a `Retry` still end as `ErrUnknown`, which is true.

**Cost.** If the write has applied under a wider token, the cancel's receipt has no results.

**Test.** The case `narrow-token-answer-lost`.
