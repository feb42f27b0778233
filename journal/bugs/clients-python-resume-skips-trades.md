# A resumed market feed omits the trades before a tick change

**Found by** a model-run test of the Python client. The feed selected changes by the current pair ID. It now
[follows the name](clients-subscription-stays-on-old-book.md), and that fix's Python test also resumes across a change.
