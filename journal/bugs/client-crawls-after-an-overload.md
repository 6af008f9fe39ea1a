# client-crawls-after-an-overload

**State.** Fixed. The Go library of 1.4.0 has it. No answer was wrong.

**Found by** an independent test of the store.

**How it showed.** Forty clients with 2,000 open writes each flooded one shard for 8 s, and stopped. Some then settled their writes at 5 to 20 a second, on an idle cluster.

**Cause.** Refusals split a lane into several runs of resends, each behind a hole. A write was sent if its predecessor was out, though that one could only be waiting at the owner.
All got `WAITING`, and took turns at the budget of resends with the lane's first write. That one earns two resends by its answer, but got back only a ninth of them.

**Fix.** No resend goes while the first write of its lane waits for one (`isNext` in `session/send.go`). It follows its predecessor's answer or resend.

**Cost.** Such a resend may go one round trip later.

**Test.** `TestNoResendGoesWhileTheFirstOfItsLaneWaitsForOne`. The tester's script showed the bug at the first flood before the fix, and in none of its floods after it.
