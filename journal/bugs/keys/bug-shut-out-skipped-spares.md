# A key that was shut out could still read at another hospital's spare

**Found by** an independent check of the core, as a lead.

**How it showed.** An operator shut out a key of its own hospital. That key then read the log at another hospital's spare, which could also have become an acceptor before the order ended.

**Cause.** The client sent the order only to seated members, and to its own hospital's nodes.

**Fix.** It goes to the spares too.

**Cost.** A spare that is down is named as missing, and one that is silent keeps the command for its 5 s.

**Not covered.** Other hospitals' replicas and gateways, of which there may be thousands. The command names the nodes that took the order.

**Test.** `TestAKeyIsShutOutOfOtherHospitalsSparesToo`.
