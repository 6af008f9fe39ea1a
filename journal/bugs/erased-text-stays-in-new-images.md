# erased-text-stays-in-new-images

**State.** Open.

**Found by** an independent test of the operator's tools.

**How it showed.** A state was set and its record erased. Images that `backup --follow` took long after still had the text, so it stays for `keep-outcomes` longer than the manual's bound: about 22 days by default, not 15.

**Cause.** The results of `set` and `move` are in their completion records, and each image has all that are still kept.

**Nothing is built yet.** A cut within `keep-outcomes` of the write must give that write's result, and stays restorable for `--keep`. So the text can't go before the sum of those two, unless results lose it. That is 14 days by default, which is within the bound. To reach it, an image's outcomes must be stored in parts of their own by age, and dropped before the image.

That design meets the manual's formula only while `keep-outcomes` is no longer than `--images-every`, which it is not in the script: there the latest cut must both answer with the text and lack it.
And a part may go only once every kept cut's log has dropped its outcomes, which the backup can't see today. By the clock alone, a restored shard would lack outcomes that it counts as kept, and call an applied write not applied.

**Test.** `test/known/erased-text-stays-in-new-images` is expected to fail.
