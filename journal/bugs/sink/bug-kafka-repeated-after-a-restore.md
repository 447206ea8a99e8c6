# Kafka got an entry twice after a restore that lost a later one

**Found by** a review of [the places in Kafka](bug-kafka-forgot-the-place.md#what-is-left).

**How it showed.** The topic had `kept` and `lost`. After the restore it had `kept`, `lost`, `kept`.

**Cause.** A place had only the hash of its last entry's block. Once that block was lost, nothing showed that the shard had followed the branch that was kept.

**Fix.** A place has a *journey*: the shard's last position and block in each of its last 16 rounds. A leg below the recovery's base is checked by its hash.
A leg beyond the base, in the base's own round, is kept as far as the base, since one round's blocks form one chain. A later round's leg begins at or after the base, unless the log forked, and is dropped in either case.

| Not chosen | Why |
|---|---|
| Read the topic back | Built before. It fails once the broker has deleted the records |
| Take the recovery's word | A wrong vouch forks the log with no liar, and the shard would skip entries. Such branches differ in their rounds, which a journey sees |
| Only the last round | A restore from a backup usually goes back past a restart, and so to an earlier round. The test does |
| A thinning trail of hashes, as the HL7 cursor has | It trusts no leader, and still repeats all between its last kept hash and the base |

**Cost.** Up to 2.5 KB in each offset's metadata, where a broker allows 4 KB by default, and a hash for each block that a client reads.
One case went from a repeat to a skip: a leader that signed two branches in the base's round, unknown to the recovery. It is a limit in the threat model.
Entries still repeat after a known fork, beyond 16 rounds, from a place that 55d34d04 wrote, or if the broker has forgotten the offset too.

**Test.** `TestKafkaRepeatsNothingAfterARestoreThatLostALaterOne`, against a mock broker, and `client/journey_test.go`.
