# The check of upgrades reported a loss when two of its threads shared a writer

**Found by** a run of `outside/upgrade.py` from `0a5b7b2`, on busy cores.

**How it showed.** One writer had more answers than entries, and another fewer. The check then said that an acknowledged entry was lost or moved. That run's folder was not kept.

**Cause.** Each thread added its process to a list, and took the list's last. So two could get the same one. Forcing that gave the same four messages, in the same order.

**Fix.** Each keeps the process that it started.

**Tests.** The check itself, which then passed from both releases.
