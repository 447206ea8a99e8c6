# Two programs that could not work together had one protocol version

**How it showed.** An independent tester of the operator's tools rolled an upgrade from `d66f0af`. The new program refused the old folder, as it should. With an empty one it started, never joined, and did not say why.
Both programs said "protocol version 5", and the runbook says that such programs work together.

**Cause.** Fixes had changed heartbeats, charters and the archive, and had left the number as it was.

**Fix.** The version is 6, and 5 is refused by name at the handshake. The changelog says that there is no migration.

**Test.** `TestHelloIsPinnedAndNamesAnUnknownVersion` pins the number. No test can tell that a later change has forgotten to raise it, unless it changes a pinned encoding.

**Cost.** A log of `d66f0af` cannot be carried over. None is deployed. The test vectors are made again, since a block's control records begin with the version.
