# A replacement landed if its refused cancellation had a wrong patient

**Found by** reading [the fix for a misspelt number](bug-misspelt-cancellation-held-nothing.md).

**How it showed.** A batch's cancellation was malformed, and had another patient's number. The new order was resent alone, and both orders were open.

**Cause.** A number that differed from hers ruled a hold out, though nothing showed that it was the right one.

**Fix.** It rules a hold out only if that patient has the order. Otherwise the cancellation holds the later orders of a patient who has it.

**Cost.** A lookup for each refused cancellation with another patient's order behind it and, if that finds nothing, one for each such order.
Where two patients share an order number, and the named one's order is not in the window, the other's new order needs a new control id.

**Test.** `TestAReplacementWaitsForARefusedCancellationWithAWrongPatient`.

A well-formed cancellation had [the same hole](bug-order-passed-a-misdirected-cancellation.md).

## What an independent check of the fix found

- **G73, which the fix caused.** With 200 refused cancellations ahead of a new order, and 30 ms to the nodes, the bridge hung up at every resend. It looked each cancellation's patient up in turn, all within one timeout.
  It now looks the order's own patient up first, and another only if she has an order that the message cancels. Each call has its own timeout. `TestOthersCancellationsCostAnOrderNoLookupOfThem`.
- **G71.** While the log was away an unfit cancellation got `AR`, and so its wrong number was believed. It is now doubted as a refused one is. `TestAnOutageDoesNotFreeTheOrderBehindAnUnfitCancellationWithAWrongPatient`.
