# `backup verify` called a span sound whose middle could not be restored

**Found** by an independent test, which stopped `backup --follow` until the nodes' logs had moved on, and started it again.

**Cause.** Such a shard is copied anew, and no log leads to its new image. A restore knew that. `verify` gave only the first cut and the last.

**Fix.** It names each gap, from the last cut before it to the latest of the new images. The backup is still sound, so the exit status stays 0.
**Test:** `TestVerifyNamesJustTheTimesThatDoNotRestore` tries every time in the span.
