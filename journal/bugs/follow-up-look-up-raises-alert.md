# follow-up-look-up-raises-alert

**State.** Fixed, and never released.

**Found by** an independent test of the fix for [follow-up-id-looks-unapplied](follow-up-id-looks-unapplied.md).

**How it showed.** One look-up of an event's id under the follow-up's key fired `WaybillIDsReused`, though no id was reused.

**Cause.** That fix answers with the cause `ID_REUSED`, and the client port counted answers by cause, whatever the request.

**Fix.** That cause is counted only for writes (`server/metrics.go`). A look-up or a cancel has no content that could differ, so it never reuses an id.

**Cost.** None. Such look-ups and cancels still show in `waybill_answers_total`, as `INVALID`.

**Test.** `TestOnlyWritesCountAsReusingAnID` in `server`.
