# A Python client hangs after a fork

**Found by** a model-run test of the clients. A read in the child never ended, and two exception types could not be
unpickled.

**Cause.** The SDK's thread, which also runs the timeouts, exists only in the parent. The exceptions' `args` differed from
their constructors' parameters.

**Fix.** A call in another process raises `RuntimeError` at once. Both exceptions define `__reduce__`.

**Test.** `clients/python/tests/test_processes.py`.
