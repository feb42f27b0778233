# A trade-only key made the owner's cancellation fail

**Found** by a model-run test of keys. The key used 40,000 future numbers, and the owner's cancellation with an automatic number got a conflict.

**Cause.** All keys of an account share its numbers.

**Fix.** The SDK sends a `Cancel` again under a new number if another event has used its automatic one. A mass cancellation or a switch call still fails, because a later execution could affect the calls that have passed it. The successor of a conflicting event can still execute early.

**Cost.** A pending cancellation holds a copy of its action.

**Test.** None in the repository: no test can predict an automatic number.
