# What limits a cell

**The question:** four separate 8-core servers [stopped at about 240,000 requests/s](separate-machines.md#32-servers-one-signature-per-event) with half of their cores unused by the node. The peak needs 250,000.
No thread saturates at that rate on one machine. Is the limit a thread of the node, steal time, the disk, the link or its tunnel?

One machine cannot answer it, because the generator saturates the vCPUs together with the nodes. The smallest set that can is four servers and four load machines, each with 8 vCPUs.
