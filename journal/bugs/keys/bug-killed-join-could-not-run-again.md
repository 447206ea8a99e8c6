# A killed `join` could not be run again

**Found by** a second independent check of the operator's tools (Z11).

**How it showed.** Killed between making the data folder and the key, it then said that the folder held a node's data.

**Cause.** Nothing showed whose that folder was.

**Fix.** A mark in the key's folder names the seat first. A later run takes an unused data folder only if it has that seat.

**Cost.** None is known.

**Tests.** `TestANodesSetupThatWasCutShortBeforeItsKeyCanBeRunAgain`.
