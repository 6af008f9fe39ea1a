# stopped-export-leaves-plain-text

**State.** Open. It is a remnant of [piped-export-leaves-plain-text](piped-export-leaves-plain-text.md).

**Found by** an independent test of that fix.

**How it showed.** `timeout … waybill export --from` left decrypted shards in 24 of 180 runs on busy cores, and in none of 120 on idle ones. With `2>&1` into a stalled pipe, SIGTERM also does not end the export, though its stores are gone by then.

**Cause.** `timeout` sends SIGTERM to the process and then to its group, and a second signal ends the program at once.

**Tried.** To overlook repeats for 250 ms left none in 60 runs. It changes every verb, and has yet to meet the project's tests.

**Test.** None: it shows only on busy cores.
