# An order landed after the message that had changed it

**Found by** an independent check of the connectors (Y07).

**How it showed.** One message cancelled a number and placed it again at 1 mg. The order for 10 mg was resent after it, and got `AA`.

**Cause.** A placing undid any cancellation in its own message.

**Fix.** It does so only for another type of message, such as the pharmacy's, or for a further change.

**Cost.** None.

**Test.** `TestAnOrderIsRefusedAfterTheMessageThatChangedIt`.
