# slow-link-stops-the-verb

**State.** Fixed.

**Found by** an independent test of the clients.

**How it showed.** On a link of 640 kbit/s, `waybill changes --cursor-file` never got a change of a backlog of 4 MB, however often it ran.

**Cause.** Go's library began with pages of 3 MiB, and learnt only from one that had failed. The verb gave up before that.

**Fix.** It begins with 64 KiB, and asks for four times what has come within a second. That costs three more requests. A link under 35 kbit/s still needs a longer `--timeout`.

**Test.** `TestPagesOfChangesFitTheLink`.
