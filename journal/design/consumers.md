# Durable consumers

## The problem

Only the HL7 bridge had a place, in a local file with no standby. `read --follow | kcat`, run again as after a crash, put 20,000 records in a topic for 10,000 entries.
The protocol was not to change, so places and leases had to be ordinary entries. [The page](../../docs/use/consumers.md) has the result.
The options that lost below were ruled out on paper, each by a rule that it breaks. None was built.

## Who wins a race

| Option | Fault |
|---|---|
| A conditional append on the consumer's key | Any hospital may write on any key, so any could fail every renewal. A secret key is public after its first use |
| One writer id for all instances, whose sequence number is the swap | An id belongs to one certificate's name, which may be lost with its machine. Sessions expire |
| **Plain appends, judged by readers** | Chosen. The first record from the hospital with the highest revision is in force. A loser costs a position |

A cold start cannot just take the last record, which may be a paused instance's, landing late. So each record says how much of the log its writer had seen.
A search that reaches back that far holds every rival. It begins with 256 positions and grows fourfold, so its cost does not depend on the log's age.
The records are read by lookups with `origin`, on the hospital's own node's word: that node could sign records anyway.

## Failover in 5 s, and no growth when idle

Heartbeats would add 86,400 entries a day for each instance, for ever. But a dead instance matters only when it has work. So an idle holder lets its lease run out,
and renews it when an entry comes. The others read the same entry, and call the roll if the holder stays silent. The price is one append before the first delivery after a lull,
two or three records for a lone entry, and that a standby reads the log too. The roll call goes to all silent instances, or the shards could go to a standby that had died unnoticed.
Records count as work only by the 10,000, so two consumers cannot feed each other.

## A refused entry

The bridge's folder of waiting messages dies with its machine. A consumer's record lists the position of each waiting key's first entry instead, and the next holder works out the rest by reading.
A skipped entry must still pass through the backlog: filtered out, it would not name its key, and that key's later entries would be taken for delivered.

## Kafka

The place must commit with the records. It is the metadata of a group's offset, so no second topic is needed. The price is that brokers expire offsets, by default after a week; the log's place then serves.
Requests are capped at Kafka 3.7's versions, since later ones change how a group joins a transaction, and franz-go has no public call for that outside a group.
Neither Debian nor conda-forge has a broker, so all tests use kfake, read by kcat. kcat 1.7.1 could not log in to kfake, so the test of SASL reads nothing back.

## A restore

A record speaks only of positions before its own, so the last one that survives is right for the new era. Kafka's place does not go back, so it is believed only if its block survived.
The bridge alone waits for a person, since HL7 cannot tell a listener that an order it has is lost.

## Measured

On four cores of a busy machine, shared with the cluster and the receiver, on loopback. One instance with 16 shards reads a backlog from one acceptor. One run each, but three for Kafka's small entries.
The commands' rates are over whole seconds, start included, so they are lower bounds.

| Entries a second | 1 KB | 1 MB, one key |
|---|--:|--:|
| Go, to a function | 219,000 | 380 |
| Kafka (kfake) | 96,000 to 98,000; 116,000 to 125,000 in the first second | 95 |
| webhook | 21,000 | 49 |
| HL7, one connection | 12,000; `0161e2d`, which syncs a cursor for each, 3,100 | 49 |
| Python, to a function | 7,500 | 35 |

Real processes, to a webhook, at 3,000 appends a second for the first five rows and 1,000 for the rest. No key's order changed, and no delivery had a stale fence.

| Event | Longest wait, from block to webhook | Repeats |
|---|--:|--:|
| none, or an instance joins | 0.08 s | 0 |
| one of three is killed | 2.7 s | 557 |
| one is paused for 6 s | 2.7 s | 820 |
| the hospital's node is paused for 6 s | 1.1 s | 0 |
| two of three are killed while idle | 2.6 s | 0 |
| one of two is cut off from the log for 6 s | 2.8 s | 439 |
| another hospital writes 100,000 entries a second on the records' key | 0.17 s | 0 |
| or 130 MB a second | 0.32 s | 0 |
| ten instances join at once | 0.63 s | 0 |

The first run delivered 78,006 entries of 78,006, for about 110 records. The second delivered 34,001 for 34,000 orders: the one more was not examined, and is probably a flood's last line, cut short.

## What is left

- All instances contend for one record, so with a round trip of 60 ms only about a dozen can be busy at once. That is an estimate.
- Nodes read past other hospitals' entries on the key. A flood there costs time, and its archived part would be read by a cold start that has to search that far.
- Every instance reads the whole log, so more instances help a slow sink, and not a slow reader such as Python.

## The rules in full, which the manual shortens

### Consumers ([consumers.md](../../docs/use/consumers.md))

The profile needs the rights `reader` and `writer`. With [a scoped key](../../docs/use/scoped.md), "the log" below is what your hospital is owed. The name belongs to your hospital, so instances may have different certificates, and any of your hospital's keys with both rights could move its place. No other key can.

Once an instance with a key for the whole log has joined, any with a scoped key exits, since it would leave entries out. To narrow a consumer, use a new name, with `--from` at the old one's place.
A consumer that is widened delivers the whole log from its place on, and not what it had passed over. For Kafka that is the place in the topic.

### A webhook ([consumers.md](../../docs/use/consumers.md))

Slow refusals get at most half of a busy shard's time, so their tries may be further apart. Once 64 of a shard's keys wait, the whole shard does. Once 64 MiB wait, the whole instance does.
If the log discards an entry while it waits, and its shard then changes hands, that shard waits. If all would, the instance exits. Settle the entry and those that waited behind it, and give the `--skip` that the instance logs. For a shard that was behind, that is like `era0-before-5120-discarded`, which passes over nothing from that position on, nothing in another era, and nothing that the log still has. So on a log that keeps discarding, settle up to a later position, and name that.
`--secret-file` holds a bearer token. `--tls-ca`, `--tls-cert` and `--tls-key` are for a private authority and a client certificate. Plain HTTP beyond loopback needs `--insecure`.

### Kafka ([consumers.md](../../docs/use/consumers.md))

- Create the topic first: until then an instance exits 1. For payloads near 1 MiB, raise its `max.message.bytes` to 2 MiB. A shard waits at a record that the broker refuses by itself, and logs its id.
- Each shard goes in the log's order. So if a webhook's instance has left entries waiting, the shard waits until those are in.
- The topic's `cleanup.policy` must be `delete`. A compacted one would keep only each key's last entry, so an instance refuses it when it starts, or takes a shard.
- The places in Kafka record the shards and the filter. A consumer that is made again after a restore takes those shards, and refuses another filter.
- The user must write to and read the topic, read its settings (`DescribeConfigs`), and use the transactional ids and groups that begin with `kestrel.`.
- Brokers beyond loopback are reached by TLS, unless you give `--insecure`. If `--kafka` names only loopback, and no TLS flag is given, a broker that is advertised beyond it is refused. The TLS flags are the webhook's. `--kafka-sasl` chooses the login's mechanism.
- The last record of each transaction also has the place, in the header `kestrel-place`. If the broker has forgotten a shard's offset, the instance reads the topic from an hour before that shard's next entry.
- After a restore a shard goes on from the last of its entries that was kept, which its place shows for its last 16 rounds of consensus. Entries repeat, under their ids, only if the restore followed a known fork or goes back further, or if the broker has also forgotten the offset.
- It is tested against franz-go's mock broker, kfake, with kcat as the reader. It has not been run against Apache Kafka itself.
