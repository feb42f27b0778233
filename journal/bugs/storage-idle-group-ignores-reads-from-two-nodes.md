# An idle group ignored reads from two nodes

A model-run test of the nodes found [the same bug](clients-two-nodes-cannot-read.md) as the test of the clients. That entry has the cause, the fix and the test.
