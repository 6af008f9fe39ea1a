# next-build-refuses-todays-data

**State.** Fixed.

**Found by** a reading of the promises. 11942f21 was in use, and wrote format 5 at revision 36.

**How it showed.** A build with the list of revisions emptied, as for a release, refused that program's disks and backups. So would one with a 37th revision. The program also called itself 1.1.0, which has format 4.

**Cause.** Drafts of a format refused each other by design. That assumed that nobody keeps data on a commit between releases.

**Fix.** There are no drafts any more: each build reads all that earlier ones stored. Revision 36 is format 5, and keeps its suffix on disks and in backups. This version is 1.2.0, with format 6.

| Option | Why not |
|---|---|
| Read revision 36 as plain format 5 | The fixes since then change packets and entries. The old program would have opened a newer disk. |
| Format 6 with revisions, each reading the earlier ones | That is a second way to number formats, with its own marks on the disk. |
| Format 6, rolling | Each fix of the protocol would need its old way kept beside it, and a simulator that plays the mixes. |
| **Format 6, with all nodes stopped** | Chosen. The code for such an upgrade was there already. |

**Cost.** The upgrade from 11942f21 stops the cluster, though its manual said that later upgrades would roll. Each later change of format costs a sample of about 280 kB.

**Tests.** `TestDataAndBackupsOfOlderFormatsOpenWhole` opens that program's stopped and killed disks, its backup, and its cursors of changes and of a history.
`TestOutboxesOfOlderReleases` opens the files of its four libraries. `TestAClusterOfTheLastReleaseUpgrades` builds it and follows the manual.
