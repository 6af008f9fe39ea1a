# braided-link-test-sends-once

**State.** The test was wrong, and is mended. The link behaves as designed.

**Found by** `TestABraidedLinkTellsOfSilenceAndOfDeath`, once in CI and in 1 of 235 further runs under the race detector.

**How it showed.** After the cut had healed, the test waited 30 s for a packet, and failed with "nothing came".

**Cause.** The test sent one packet and waited for it. When a dial ends, a link drops every packet that has been queued for 500 ms,
and the dial after the cut took up to 480 ms even in runs that passed.

**Fix.** The test sends a new last packet each time that the link's count of dropped packets rises, and waits for the newest one.
Its limits and its other checks are unchanged.

**Test.** The same. With 600 ms added to each dial after the first, the old test fails and the new one passes.
