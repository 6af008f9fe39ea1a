# job-resumes-on-a-damaged-image

**State.** Fixed.

**Found by** an independent test of the operator's tools.

**How it showed.** `backup --job` was stopped, and a part of one of its images was damaged. Run again, it said "saved", and the backup did not export.

**Cause.** An offer from an earlier run was adopted unread. A commit compares only sizes, and only `--follow` reads back.

**Fix.** A single backup reads each image that was offered before its worker began to lead, and takes a damaged one anew (`backup/offers.go`).

**Cost.** A job that goes on, or whose leader dies, reads what it has so far once.

**Test.** `TestAJobGoesOnOnlyFromImagesThatAreWhole` in `backup`.
