# last-manifest-lost-unseen

**State.** Fixed.

**Found by** the authors, who listed it as a limit of 1.0.0.

**How it showed.** With its last manifest deleted, `backup verify` called a series sound, and `restore` took the cut before without a word.

**Cause.** Nothing came after the last manifest, so nothing could miss it.

**Fix.** An empty receipt, `saved/NAME`, follows each manifest and replaces the one before. A receipt counts as a cut, so `verify` fails, a restore of the latest cut fails and names the cut before, and `--follow` starts again.
If the whole destination goes back in time, receipt and all, it is a sound older backup, and only its times tell.

**Cost.** One more write and one deletion at the destination for each cut. Backups of 1.0.0 have no receipt, and 1.0.0 ignores it.
A copy of a live destination that takes `saved` after `cuts` looks just like one that has lost its last manifests, as an independent test found. So it is refused too, and needs `--at`; the guide gives the order to copy in.

**Test.** `TestTheLossOfTheLastManifestShows` in `archive`.
