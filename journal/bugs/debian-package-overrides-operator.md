# The Debian package reset the operator's settings, and lacked a dependency

Found by a model-run test of the package.

- **Modes.** An upgrade reset `/etc/qcx`, which holds the keys, from 700 to 755. Its `d` line in `tmpfiles.d` also applies to an existing
  directory, at each upgrade and each boot. Now only the first installation sets owners and modes. The prefix `:` in `tmpfiles.d` would do
  the same, but older versions of systemd lack it.
- **Enabled state.** A removal disabled the service, so after a reinstallation the node did not start at boot. Now a removal only stops it,
  and a purge disables it.
- **Dependency.** `ExecReload` runs `/bin/kill` of procps, which the package did not depend on.

**Cost.** A deleted `/var/lib/qcx` returns at the service's start, through `StateDirectory`, and no longer at boot.

**Test.** `deploy/debian/test`. It runs no systemd, so it does not cover the stop at a removal.
