# piped-export-leaves-plain-text

**Found by** an independent test of the operator's tools.

**How it showed.** `waybill export --from ENCRYPTED | head` left whole decrypted shards in `--scratch`, and said nothing.

**Cause.** A write to a closed standard output ends a Go program by SIGPIPE, so the deferred removal never ran. SIGHUP did the same. And an export whose reader had stalled did not end at the first interrupt, so it got a second.

**Fix.** `runTidily` ignores SIGPIPE, stops on SIGHUP unless under `nohup`, and gives up a write that is still blocked a second after a signal. A closed pipe still ends the export in silence, with status 141.
A restore needs none of this: its scratch files have no names. An export's [now have none either](killed-export-leaves-plain-text.md), and `runTidily` is gone.

**Cost.** One more copy of the output in memory, 64 KiB at a time.

**Test.** `TestAnExportThatIsCutShortLeavesNothingInTheClear` in `test`.
