# help-exits-as-applied

**State.** Fixed.

**Found by** an independent test of the clients, by reading.

**How it showed.** `waybill append parcel history "$event"`, with an event of `-h` or `--help`, printed the help, wrote nothing, and exited 0, which means `APPLIED`. So did the other verbs that give an outcome as their status.
Also, the advice to run the same command with `--client` and `--seq` failed if they were added after `-- -1`, where they are arguments.

**Cause.** Flags may stand among the arguments, and cobra takes help for a success.

**Fix.** Those verbs exit 1, "never sent", if help comes with any argument or other flag, even a second `-h`. After a command with `--`, the advice says where the flags go.

**Cost.** `waybill add parcel --help` prints the help as before, and exits 1. A script must still put `--` ahead of arguments that may begin with `-`.

**Test.** `TestScripts/truth` in `cmd/waybill`.
