# With a cursor, retries of unanswered messages held up every patient

**Found by** an independent check of the connectors (Y09).

**How it showed.** With `--order patient`, a third patient's order waited 60 s.

**Cause.** A round of retries holds the connection, for 30 s for each such message.

**Fix.** Once a new message waits, such a retry ends after 2 s and twice the listener's last answer's time, and the round tries no other. A first silence, and the first after a restart, still cost 30 s.

**Not chosen.** A second connection for the retry would let a crash repeat two messages.

**Cost.** On a busy feed, a message that is much slower than the rest [was given up](bug-slow-message-was-given-up.md), so some retries now have their whole time.

**Test.** `TestRetriesOfUnansweredMessagesMakeWayForANewOne`.
