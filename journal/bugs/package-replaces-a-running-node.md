# package-replaces-a-running-node

**State.** Fixed. No release has it.

**Found by** a check of the manual against the program.

**How it showed.** The Debian package replaced a running node of 1.2.0, which can't run beside 1.3.0. A node that then restarted would have stayed out until all were upgraded.

**Cause.** The version in `deploy/debian/preinst` was not raised with `BaseFormat`.

**Fix.** It is raised. That costs nothing.

**Test.** `TestPackageReplacesAnOldNodeOnlyOnceThatIsStopped` in `deploy/release`.
