# verify-condemns-a-sound-backup

**Found by** an independent test of the operator's tools, against SeaweedFS.

**How it showed.** After a few seconds of 503s while images were renewed, `backup verify` said that a shard's log broke off, and went on saying so. Every cut restored.

**Cause.** A commit that fails after its manifest is stored leaves that manifest as a side line. Verify checked a side line without the ancestors that it had already seen. But an image may be begun many cuts before the manifest that lists it, so its log begins in those.

**Fix.** `verifier.ancestry` gives a side line its ancestors' log, back to the stamps of its own images.

**Cost.** That part of the log is read once more for each side line with an image.

**Test.** `TestVerifyFollowsASideLineFromWhereItsImagesBegin` in `archive`.
