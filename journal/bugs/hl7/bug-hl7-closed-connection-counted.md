# The HL7 bridge gave up an order that the listener would have taken

**How it showed.** An independent tester of the clients used a listener that closes idle connections, and another that closes after each answer. It refused one order for 1.5 s.
The order was never sent to it again. After 40 s it was given up, and the patient's cancellation waited for a person. That broke promise 56.

**Cause.** A retry went out on the connection that the last delivery had left, which the listener had closed. The end of that connection counted against the message.

**Fix.** If a connection that has been used ends before an answer begins, the message goes out again at once on a new one. Only that try counts, for a first delivery too.

**Test.** `TestAConnectionThatTheListenerHasClosedCostsAMessageNoTry`, which fails without the fix. The tester's script passes too.

**The first fix was broken** by a second tester. If the listener went down on the message, the new connection failed, and that hid the try. The message was never given up, and each round of retries ended at it.

**So was the second,** by a third tester. It let the first failure stand, and that brought the first bug back with a listener that shuts its port for a moment. On a used connection the two cannot be told apart.
So a retry became one try on a new connection, which is dialled for up to 2 s. `TestARetryCountsOnlyIfItReachesTheListener` has both cases, and replaces the second fix's test.

**And the third,** by a fourth tester. It hung up a sound connection and dialled at once, and a listener that serves one connection at a time closed the new one unread.
A retry now uses the open connection. Only if that ends with no answer does it wait 100 ms and dial, and then the new connection decides (`TestARetryKeepsASoundConnection`). The tester's script passes.

**And the fourth,** by a fifth tester, in three ways. A message that took the listener down for over 2 s was never given up, and held up every waiting message behind it.
A message that followed a refusal was dialled for at once, and closed unread. And a stale answer on the open connection counted against the message. The last two gave up orders that the listener would have taken.

**The rule now.** Only three things count against a message: an answer that names it, 30 s of silence, or a failure on a new connection that was dialled after a pause. The pause is 100 ms, and 2 s for the try that could give it up.
A message whose try said nothing goes straight to such a connection next time. `TestOnlyAMessageThatTheListenerWillNotTakeIsGivenUp` has four cases, which all fail without this. The tester's four scripts pass.

**[A sixth tester](../../checks/fixes-tried-bridge.md)** found two more. A message that had been dropped once never got a sound connection again. It now loses that only if no connection could be made after its try (`TestAMessageThatWasDroppedOnceGetsASoundConnectionAgain`).
And behind a proxy, one message's crash counted against the next. Of hang-ups in a row in one round, only the first now counts (`TestBehindAProxyACrashCountsOnlyAgainstItsOwnMessage`). So such messages are given up one after another.

**Cost.** A listener that hangs up on a message, with no answer, can be sent it once more for each try. The control id is the same. A round of retries can hold new messages up for 2 s while the listener is down,
and for the pause of each message on which the listener hangs up. A message that crashes the listener is given up a round later.
