# An HL7 cancellation overtook its order

| How it showed | Cause | Fix | Test, in `internal/tools/mllp` |
|---|---|---|---|
| A sender that does not wait for answers got `AR` for an order and `AA` for its cancellation. It sent the order again, as told, which left it live | The bridge went on to the connection's next frame | After an `AR` the connection takes only the same frame again. At any other the bridge hangs up | `TestNothingOvertakesAMessageThatGotAR` |
| A listener refused an order for half a minute. The order was given up, its cancellation was delivered, and a person then sent the order again | Giving up freed the patient | A message that is given up holds its patient's later ones, until a person moves it | `TestACancellationWaitsBehindAnOrderThatIsGivenUp` |

Hanging up only if more bytes had already come was not enough: the next frame may be on its way.

**Cost.** A sender that goes on after an `AR` must connect again. A patient whose message is given up gets no later one at that listener until
a person acts on the alert. Other patients go on, and the held messages do not count towards the 1,024 that slow delivery.

## On a new connection

A sender that connected again and began with its later message, against the guide, still got the cancellation in ahead of the order.
With no quorum nothing records the first try, so no bridge can know to hold the cancellation back. But the cancellation is in the log when the order comes again.

**Fix.** The lookup that finds resends now also finds a cancellation of the order's number that had no order before it, and the order gets `AE`.
The append is conditional on that lookup, so a copy that is still in flight fails too. It needs no state, and holds after a restart and at a second bridge.
A cancellation with no order number cannot be told from that of another order, so it gets `AE`. The standard asks for the number.

**Tests.** `TestACancellationNeverOvertakesItsOrderOnANewConnection` in `cmd/kestrel`, and `TestAnOrderIsRefusedOnceItsCancellationIsInTheLog`. Both fail without the fix.

**Cost.** Those two refusals. A number that is cancelled twice, or whose order is older than the window, cannot be placed again within the window.
A new order always costs a lookup if its patient has had a cancellation. Other messages, such as a change of dose, keep their order only on one connection.

Two other cures were reasoned about. Holding the patient until the order is sent again would block every later message if the engine has dropped it.
Having the bridge append the order itself could do so hours after it was given by other means. Neither would outlive a restart.
