# dev-raises-erase-within

**State.** Fixed. Version 1.3.0 has it.

**Found by** [an independent test of the new storage](../runs/new-storage.md), before 1.4.0.

**How it showed.** `waybill dev --keep-outcomes 15s --erase-within 143s`, with a window and a `keep-log` of 15 s, founded a cluster whose `erase-within` was 252h2m, and said nothing.
Erased text then stayed in the files for longer than had been asked. `serve` and `config set` were not affected.

**Cause.** `dev` passes the flag on to its nodes as the flag prints itself, which is never less than the other settings allow. It did so before it had copied `--keep-outcomes` and `--window` into those settings, so the default of 168 hours counted.

**Fix.** `dev` makes the nodes' flags once the settings are complete.

**Tests.** The script `dev_settings` in `cmd/waybill`.
