# Any writer of a hospital could move its consumers' places

**Found by** a review of the consumers (K80).

**How it showed.** A kiosk whose key could only write appended a record, and 20 orders were never delivered. A record of an unknown version stopped every instance.

**Cause.** A record counted if it was the hospital's. An entry does not show its writer's rights.

**Fix.** Nodes refuse a key that begins with `kestrel-consumer ` to a writer that may not read: in calls, in streams, and in packs that the client signs. So only a key that could run an instance can write a record.

**Not chosen.** A list of systems in the record would not hold: a new instance finds the record from the log's end, and so would believe a forger's own list.

**Cost.** An acceptor unpacks such a writer's packs twice. Nodes of 0a5b7b2 make no check.

**Test.** `TestAKeyThatMayNotReadWritesNoConsumersRecord`.
