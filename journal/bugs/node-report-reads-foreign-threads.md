# `/status` and `/metrics` took over 2 s

**Found** by CI, in the node suite. The suite's limit was first raised to 60 s, which a model-run review rejected.

**Cause.** A report read the `/proc` file of every thread of the process, at a low priority. The suite's process holds many nodes. At a load average of 170, reading 1,062 threads took 3.6 s, and the process's and the disk's figures under 1 ms.

**Fix.** A node reads only the threads that it has started itself. The suite allows 2 s again.

That alone still timed out in one run at a load average of 200. In later runs a report took 3 to 10 ms of CPU but up to 480 ms in all, of which up to 250 ms was the start of its thread. Most of the rest was not spent in the run queue,
which suggests the kernel's locks of the shared process. So the report thread now starts with the node and stays, and at most four tests of the suite have clusters at a time.

**Cost.** The threads `logger`, `prefault`, `reclaimer` and those of the archive have no row of their own. The process's CPU time includes them.

**Test.** `report_reads_no_thread_of_another_node`.
