# first-cursor-skips

**State.** Open.

**Found by** an independent test of the protocols, after 1.0.0.

**How it showed.** A consumer starts on a feed that has no event yet, and saves its cursor. While it is away three events are appended, the
feed is deleted (or expires), and a new one gets a fourth. The saved cursor then reads on in the new history with no word
of the three, where any later cursor gets REPLACED.

**Cause**, by the lines of 1.0.0. internal/engine/owner/history.go:21 and :29: an empty history has incarnation 0, which matches any later one.

**Fix.** None has been tried yet.

**Test.** `test/known/first-cursor-skips`, which is expected to fail.
