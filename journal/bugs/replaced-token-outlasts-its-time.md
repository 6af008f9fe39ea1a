# replaced-token-outlasts-its-time

**State.** Fixed.

**Found by** an independent test of the operator's tools.

**How it showed.** A token that was issued within five minutes of its name's revocation worked for up to five minutes longer than `--for`.

**Cause.** It is dated ahead to pass the revocation, and its life was counted from that date.

**Fix.** Its life counts from when it was made. So it may end before its date of issue.

**Cost.** Earlier programs refuse a replacement that does so.

**Test.** `TestAReplacementLastsNoLongerThanItWasMadeFor` in `cmd/waybill`.
