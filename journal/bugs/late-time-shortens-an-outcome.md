# late-time-shortens-an-outcome

**State.** Open. The answer is `EXPIRED`, which claims nothing about the write.

**Found by** seed 4000000000077000017.

**How it shows.** A node that hears only late rows tells a time that lags, there by 3.8 s. A client takes its `seq` from that.
Outcomes are kept by `seq`, so that id's was gone 5.9 s after its first send, of the 8 s that were to be kept. By default that is seconds in 7 days.

**Options.** None was tried. Outcomes could be kept for one more cluster lease. The checker allows the window that lag, but we did not loosen it for outcomes.

**Test.** `test/known/late-time-shortens-an-outcome`.
