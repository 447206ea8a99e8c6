# A clone that ran for five seconds kept its original's address in the log

**How it showed.** A machine was cloned by mistake, and the clone ran briefly at another address. The log gave the clone's address from then on, and the status said nothing.

**Cause.** Of two node infos the later wins, and a node signed its own only at its start.

**Fix.** A node that finds a later node info than its own in the log signs again, at most once in 10 s. If that was signed since its own start, it reports a second process for a minute.
The leader wakes an idle spare to that end, and a replica's relay sends the new one.
An independent check showed that a gateway-only node, which has no log to look in, never did. It now signs again every 10 s, which adds nothing to the log unless a clone has run. It cannot report the clone.

**Tests.** `TestANodeTakesItsAddressBackFromAClone` and `TestAGatewayOnlyNodeTakesItsAddressBackFromAClone`, in `internal/lab/sim`.

**Cost.** While both processes run, each adds a record to the log every 10 s.
