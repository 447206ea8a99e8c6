# Bugs: scopes

Scoped keys, and records of access. These causes recur:

- **What is not in blocks had no quorum**, so a replacement or a recovery left it behind.
- **The sets of patients were treated as a cache**, though their outlines may be gone.

## Pages

- [A client took two acceptors' word against its own node's](bug-client-took-two-words-against-its-own-node.md)
- [A crash lost the records of lookups and reads that had been answered](bug-answered-before-the-record-was-synced.md)
- [A dead acceptor was awaited for sets that it never had](bug-dead-node-awaited-for-sets-it-lacked.md)
- [A hole that nobody can fill made the log unhealthy for a year](bug-old-hole-made-the-log-unhealthy.md)
- [A key that may only write could read its earlier orders back, with no record](bug-write-only-key-read-orders-back.md)
- [A lookup out of scope was answered while only a minority had its record](bug-lookup-answered-on-two-disks.md)
- [A lookup that was refused was listed as if it had been answered](bug-refused-lookup-listed-as-answered.md)
- [A newcomer waited for ever for the sets of blocks that were written off](bug-written-off-headers-held-every-release.md)
- [A node read all its records of access at each start](bug-start-read-every-record.md)
- [A scoped node fetched again what its retention had dropped](bug-sweep-fetched-what-retention-dropped.md)
- [A nurse's lookup of owed entries was marked out of scope](bug-owed-lookup-marked-out-of-scope.md)
- [A paged lookup joined two eras, and ended in a good mark](bug-lookup-joined-two-eras.md)
- [A recovery left a scoped node's entries behind, and after a kill its records too](bug-recovery-left-entries-and-records-behind.md)
- [A replica's full series of lookups blocked its other records](bug-full-series-blocked-other-records.md)
- [A restarted node answered before any keeper knew that it ran](bug-answered-before-the-run-was-known.md)
- [A restore dropped a hospital's whole set of patients](bug-restore-dropped-the-sets.md)
- [A revocation lost the node's last records](bug-revocation-lost-last-records.md)
- [A scoped node said to try again for entries that were discarded](bug-scoped-node-said-try-again-for-ever.md)
- [A scoped reader was told that the newest entries were gone](bug-new-entries-called-gone.md)
- [A third hospital's ask for a scope's period erased the first's](bug-third-hospital-erased-an-ask.md)
- [A whole run's records vanished, with no `missing` line](bug-run-vanished-with-no-missing-line.md)
- [After a restore, the report told of reads that never happened](bug-reads-that-never-happened.md)
- [An ask for a scope's period could not be taken back](bug-ask-could-not-be-taken-back.md)
- [Enrolling by hand gave a new reader the whole log](bug-enrolling-by-hand-gave-the-whole-log.md)
- [Half a history came with a mark to order on](bug-half-a-history-gave-a-mark.md)
- [Later lookups pushed a lookup out of scope out of every store](bug-lookups-were-dropped-for-room.md)
- [Lookups beyond the first 4,096 of a patient were never listed](bug-lookups-beyond-a-page-never-listed.md)
- [One entry opened a patient's whole history, with no user or purpose](bug-one-entry-opened-a-history.md)
- [Orders that came in a neighbour's pack were not recorded](bug-neighbours-were-not-recorded.md)
- [Records of access were dropped for room, or never left a revoked node](bug-records-were-dropped-for-room.md)
- [Records of access were dropped for room, and no restore brought them back](bug-records-were-not-archived.md)
- [Refused lookups told where and when a stranger was treated](bug-refused-lookups-told-where-and-when.md)
- [Repeated lookups of a patient were counted once](bug-repeated-lookups-counted-once.md)
- [Replacements and empty disks lost records of access](bug-release-did-not-wait-for-records.md)
- [Replacements lost a hospital's set of patients, and so its orders](bug-replacements-lost-the-sets.md)
- [The console showed payloads to whoever had its address](bug-console-showed-payloads.md)
- [The last copy of the sets of patients was never copied](bug-last-copy-of-the-sets.md)
- [The plain record lost lines to a crash or a flood](bug-plain-record-lost-lines.md)
- [The plain record took a read of one patient for a read of all](bug-plain-record-lost-the-key.md)
- [The report forgot nodes that had held every order](bug-report-forgot-holders.md)
- [The report left out reads, and denied patients, whose gain was older than the index](bug-report-forgot-old-gains.md)
- [The status said healthy while a scoped node could not get its entries](bug-healthy-with-a-stuck-scoped-node.md)
- [What stays open in scopes and the records of access, and why](bug-what-stays-open.md)
- [What the fixes cost a lookup](cost-to-a-lookup.md)
- [A slow clock had a node's records of access dropped early](bug-slow-clock-dropped-records.md)
- [Lookups of a hospital's own entries told it strangers' charts, with no limit](bug-own-lookups-told-strangers-charts.md)
- [`kestrel scope accept` took a copy that nothing had checked](bug-accepted-copy-was-unchecked.md)
- [A released leaver had a voice in the feeds](bug-released-leaver-had-a-voice.md)
