# go-cannot-cancel-out-of-scope

**State.** Open. No answer is wrong.

**Found by** [the last independent check of 1.4.0](../runs/promises-1.4.0.md).

**How it showed.** A Go client with a narrow token wrote to a key outside that token, and had to send the write twice. The write ended as `ErrUnknown`, and neither `Retry` nor `Cancel` could settle it.

**Cause.** After a second attempt, a refusal of the token leaves open whether the first was let in (`mayHideAWrite` in `client/request.go`). A cancel with `fateSuffices` would tell, but the plain Go client never sets that field.

**Way out.** Cancel the id over HTTP with `"fateSuffices":true`, or from a client with a wider token.

**Test.** None. The check's recorder met it in its seeds 203 and 303.
