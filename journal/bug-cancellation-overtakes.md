# An HL7 cancellation overtook its order

| How it showed | Cause | Fix | Test, in `internal/tools/mllp` |
|---|---|---|---|
| A sender that does not wait for answers got `AR` for an order and `AA` for its cancellation. It sent the order again, as told, which left it live | The bridge went on to the connection's next frame | After an `AR` the connection takes only the same frame again. At any other the bridge hangs up | `TestNothingOvertakesAMessageThatGotAR` |
| A listener refused an order for half a minute. The order was given up, its cancellation was delivered, and a person then sent the order again | Giving up freed the patient | A message that is given up holds its patient's later ones, until a person moves it | `TestACancellationWaitsBehindAnOrderThatIsGivenUp` |

Hanging up only if more bytes had already come was not enough: the next frame may be on its way.

**Cost.** A sender that goes on after an `AR` must connect again. A patient whose message is given up gets no later one at that listener until
a person acts on the alert. Other patients go on, and the held messages do not count towards the 1,024 that slow delivery.

**Still open.** A sender that connects again and begins with its later message, against the guide, still gets the cancellation in ahead of the order:
`TestKnownBugACancellationOvertakesItsOrderOnANewConnection` in `cmd/kestrel`. Two cures were reasoned about, and not built. Holding the patient until the order is sent again would
block every later order and cancellation if the engine has dropped it. Having the bridge append the order itself could do so hours after it was given by other means.
Neither would outlive a restart or reach a second bridge, since with no quorum nothing records the order.
