# The registrar could not sign an anchor once every node had moved

Nothing was lost or wrong. It broke promise 59.

**How it showed.** In `outside/run 304 all-moved`, three acceptors changed their addresses one at a time. The log went on and was healthy, but `kestrel consortium anchor` said for 45 s that no node answered.

**Cause.** It dialled only the addresses in the enrolment requests, [as the last resort once did](../recovery/bug-recovery-used-old-addresses.md), and took no profile. New profiles got the same old addresses.

**Fix.** The command takes `--addresses`, and says so when no node answers. Each run leaves the members' addresses in the consortium's folder.
Later anchors, new profiles and the last resort's check that the old log is over all try those too. Nothing else in the registrar's commands dials a node.

**Test.** `TestAnAnchorIsSignedOnceEveryNodeHasMoved`. In `all-moved`, `outside/run` now gives one node's address, as the runbook says.

**Cost.** If every node moves between two anchors, a person must give one address: no node knows where the registrar is.
A profile that is issued before that anchor needs its `addresses` edited, as a new node needs its `seeds`.

**An independent check** saw the test fail without the flag's addresses, and without the profile's. It found no break in the command.
It did find that `outside/run` gave every acceptor's address after any move, which asked less than before of `moves` and `gateways`. Those give none again.
