# A node advised shutting out its own key

**How it showed.** In [the eighth check of the promises](../../checks/promise-check-8.md), on starved processors, an acceptor came back with an empty disk. For 29 s its status said that its own key was over the limit on calls at once, and advised `kestrel shut-out`. It was seen once.

**Cause.** A node's calls to itself are limited like any others, and any key over a limit was named. Which of its calls filled the allowance was not found.

**Fix.** A node never names its own key. The limit still holds.

**Test.** `TestANodeDoesNotAdviseShuttingOutItsOwnKey`. The case has not been staged again on real nodes.

**Cost.** None.
