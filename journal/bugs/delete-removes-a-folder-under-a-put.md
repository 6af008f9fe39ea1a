# delete-removes-a-folder-under-a-put

**Found by** an independent test of the operator's tools, by reading.

**How it showed.** Only in its test. In a directory, one worker's offer of an image failed with "no such file or directory" while another withdrew the last offer.

**Cause.** `Delete` removes the folders that it leaves empty, and could do so after `Put` had found the folder and before it had made its file.

**Fix.** `Put` begins again if its folder has gone.

**Cost.** A write through a link that leads nowhere is tried a hundred times before it fails.

**Test.** `TestOneWorkersDeleteFailsNoPutOfAnother` in `bucket`. It races two workers, and without the fix fails in four runs of ten.
