# A vouch could be saved up, and spent on a disk that was restored later

**How it showed.** During a rightful `kestrel vouch`, a corrupt acceptor had the command sign for another node's present seat, in 24 rounds to come. That node was
later restored from a snapshot. The liar opened a round with a saved vouch, and erased an acknowledged cancellation. The verdict named the restored node and the operator.

**Cause.** A vouch named a seat and a round, and so covered whichever process came to speak for that seat. The command signed whatever any node asked for.

**Fix.** A recalled statement names the incarnation that recalls it, and a vouch covers only that one. Incarnations are drawn at random at each start, so no one can ask for a later one.
The command takes the incarnation from the node itself, over a connection that only its key can answer, and keeps to the first that it hears. It ends with an error if the node restarts meanwhile.
A liar can still have it sign for other seats and rounds, but each such vouch is true.

**Tests.** `TestAVouchDoesNotCoverADiskThatIsRestoredAfterIt` in `internal/lab/sim`; `TestAVouchIsOnlyForTheProcessThatItsNodeNames` and `TestAVouchEndsIfItsNodeRestarts`
in `client`; the vectors `*-for-earlier-process`, for both verifiers.

**Cost.** A change of format: a recalled statement and a vouch have 8 more bytes, so older charters that hold one no longer decode. The operator must be able to reach each node that is vouched for.

**Rejected.** Signing only for seats of the last charter. Such a vouch would still cover any later process.
