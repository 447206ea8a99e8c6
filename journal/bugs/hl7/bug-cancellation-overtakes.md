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

**Tests.** `TestACancellationNeverOvertakesItsOrderOnANewConnection` in `cmd/kestrel`, and `TestAnOrderIsRefusedOnceItsCancellationIsInTheLog`. Both fail without the fix.

**Cost.** That refusal, which is of the whole message. A number that is cancelled twice, or whose order is older than the window, cannot be placed again within the window.
A new order always costs a lookup if its patient has had a cancellation. Other messages, such as a change of dose, keep their order only on one connection.

Two other cures were reasoned about. Holding the patient until the order is sent again would block every later message if the engine has dropped it.
Having the bridge append the order itself could do so hours after it was given by other means. Neither would outlive a restart.

**An independent check** broke the first form of this fix. That refused a cancellation with no number, and its whole batch, which left orders live with no fault at all. It is taken again.
An order still followed its cancellation if a sibling shared its placer's number, if only namespaces differed, after `RP`, or if an ORM or a dispense had used the number.
Such siblings and dispenses were also wrongly refused. `cancel_test.go` has each case, and each failed before.

**Still open.** A cancellation that shares no number with its order: `TestKnownBugACancellationThatSharesNoNumberWithItsOrderCanOvertakeIt`. In one run the order got `AR` and was then cancelled.
In another, an older order was cancelled and this one is new. With no quorum the first try left no trace, so a second bridge gets the same messages and log in both.
It would have to refuse the new order, or the cancellation, and either is worse. A change or a hold can come first too. It does not show that its order is unwanted, so the order is taken.

Two cures were then built, and taken out. Both refuse an order behind a cancellation whose numbers neither match nor contradict its own.

| Refuse it | What happened |
|---|---|
| Always | The known bug's test no longer showed it. But one such cancellation refused that patient's new orders, even a month later and under any placer's number |
| If the same sender stamped the order (MSH-7) before the cancellation | It missed an order that was stamped again for its resend, or in the same minute. It refused a new order after the clocks went back, and a replacement that was written before the old order was stopped. That leaves the patient with neither |

So nothing in the two messages or the log says which order such a cancellation means.

A second independent check read the new rule against replacements, a pharmacy's copy of an order, and a number that is placed again. It found no new fault.
