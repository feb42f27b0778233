# Diagnosis from one node, and a package that never restarts

**Problem.** `qcx cluster status` needs every operator's unauthenticated status port, which independent operators do not share. It printed states, but no cause, and nothing said whether a restart was safe.

**Choice.** `qcx doctor` reads one node's `/status`. Heartbeats already carry what it needs of the peers: whether they vote, their heights, clocks and history, and full disks. A second sample after 1 s shows a stall and the rate of a backfill.
A new exchange of status documents between the nodes would add a message that a faulty peer can fill freely, for no further answer.

**Wrong guess.** The first version called every operator slow that was out of the leader rotation. In the test with a replaced disk, it then named an operator with views of 12 ms and refused every restart for good, because an idle group never ends an exclusion.
An operator now counts as slow only by its measured views, and only while the group is active.

**The package** is a script around `dpkg-deb`, because a source package would need Debian's Rust version. Debian's convention restarts a service at each upgrade. Unattended upgrades at two operators would then stop the venue, so this package never does.
Its test installs, upgrades and purges it below a temporary root.

**The dashboard.** CI runs each of its queries against a real Prometheus and four nodes, and requires a series. It does not start Grafana, so the layout is not checked.
