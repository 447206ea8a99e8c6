"""What the client raises. No message quotes a payload."""


class Error(Exception):
    """A call did not give what was asked for."""


class Unavailable(Error):
    """No node gave a valid answer in time. An append may be in the log, or get there later."""


class Refused(Error):
    """A node refused the call for good. The reason is one of docs/use/api.md, of docs/use/links.md, or else a gRPC code."""

    def __init__(self, reason, message, failure):
        super().__init__(f"{reason}: {message}")
        self.reason, self.failure = reason, failure


class ConditionFailed(Error):
    """The entry took no position, as the verified refusal proves. Look the key up and decide again.

    In a batch, `receipts` are those of the entries before it. The entries behind it were not sent.
    """

    def __init__(self, refusal, receipts=()):
        super().__init__(f"the condition failed: {refusal.reason} ({refusal.detail})")
        self.refusal, self.receipts = refusal, list(receipts)
        self.winner = refusal.detail if refusal.reason == "conflict" else None


class NewEra(Error):
    """The log was recovered. Entries that were delivered at or after this position may have been given up: follow again from it."""

    def __init__(self, position, era):
        super().__init__(f"the log has begun era {era}: follow again from position {position}")
        self.position, self.era = position, era
