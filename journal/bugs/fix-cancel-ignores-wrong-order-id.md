# A cancellation's wrong OrderID was ignored

Found by a model-run test of FIX. A gateway that had not read the target cancelled it despite another order's OrderID.

**Cause.** The field was checked only on arrival, and only against known orders.

**Fix.** The call carries the OrderID, which is checked whenever its event is built.

**Test.** `absent_orders.test.js`.
