# erased-text-stays-in-new-images

**State.** Open.

**Found by** an independent test of the operator's tools.

**How it showed.** A state was set and its record erased. Images that `backup --follow` took long after still had the text, so it stays for `keep-outcomes` longer than the manual's bound: about 22 days by default, not 15.

**Cause.** The results of `set` and `move` are in their completion records, and each image has all that are still kept.

**Nothing is built yet.** A cut within `keep-outcomes` of the write must give that write's result, and stays restorable for `--keep`. So the text can't go before the sum of those two, unless results lose it. That is 14 days by default, which is within the bound. To reach it, an image's outcomes must be stored in parts of their own by age, and dropped before the image.

**Test.** `test/known/erased-text-stays-in-new-images` is expected to fail.
