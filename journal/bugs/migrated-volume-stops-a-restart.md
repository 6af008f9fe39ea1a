# migrated-volume-stops-a-restart

**State.** Fixed. No release had it in this form.

**Found by** an independent test of [the check of volumes' serials](../volume-serials.md).

**How it showed.** A volume was migrated under a running node. Its process later restarted beside a dead node, and two sound nodes of three answered nothing.

**Cause.** A new serial put the disk in doubt, although the machine's mark proved that it had not gone back.

**Fix.** A start that the mark proves is trusted whatever the serial.

**Cost.** Such a volume is still suspect at its first reboot, unless the node has been restarted since.

**Test.** `TestRestartOnAMigratedVolumeNeedsNoDeadPeer`.
