# What changed between the first version and the first release

This was the changelog until `0161e2d` was released. It lists what was added, changed and fixed after `6dd3518`.
[The changelog](../../CHANGELOG.md) has what a user must know now.

**The formats have changed.** Receipts, data folders, archives, certificates and genesis files of the first version (`6dd3518`) cannot be read, and there is no migration.
They changed again after `0ec0944`: packs' summaries, blocks' control records, snapshots and the peer protocol. So have recalled statements, vouches, proofs of lost state, heartbeats and data folders.
After `d66f0af` they changed once more: charters that begin an era, operators' enrolments, heartbeats, the archive's layout, the records of eras, and data folders (version 7). The protocol version is now 6.
Start a new log, and upgrade nodes and clients together.

## Added

- Signed packs: a receipt proves which hospital sent its entry.
- Links: an entry lands only behind the one that its writer sent before it. `Client.LastSequence` now returns a `Bookmark`, and `kestrel append` takes `--link`.
- Conditional appends, `kestrel lookup`, entries' times, and reads from a time.
- Fresh reads are proved by a nonce, and clients keep each commit until nodes of two hospitals confirm it.
- A recovery key, with which the log can start again from one disk or from the archive. `kestrel archive read` needs no cluster.
- `kestrel bridge mllp`: HL7v2 messages into the log, each once, and out of it to a listener. It takes batches, and `--connections` delivers several patients' messages at once.
- A consortium is set up [from one file](../../docs/operate/deployment.md): `kestrel consortium invite` at the registrar's, and `kestrel join` on each machine. [The threat model](../../docs/design/threat-model.md#invitations) says what an invitation can do. A key can be enrolled under only one name.
- A record of access at each node, and a `monitor` right.
- ECDSA P-256 certificates for clients and client ports, and gRPC reflection and health.
- `deploy/release`, which builds programs for Linux, macOS and Windows, Debian packages and container images. A Grafana dashboard.
- [Rolling upgrades](../../docs/operate/runbook.md#an-upgrade): the log has a protocol version, which `kestrel upgrade` switches. The status shows each node's version.
- The console shows each node's version and the archive's lag, and looks up a key for a profile that may read.
- A Python package, with a client and the verifier.
- `[link]` in `node.toml`: `bytes_per_second`, `background_bytes_per_second`, `one_copy` and `forward_none`. A node does not measure its link, so [set them](../../docs/operate/deployment.md#links).
- `preallocate_bytes`, with which a new acceptor writes its files in advance, and syncs sooner.
- Nodes keep the commits that they pass on, as clients do (`kestrel_unconfirmed_commits`).
- Rate limits for each key, a node without a seat included, and `kestrel shut-out`.
- A node whose clock is over a day out says so (`kestrel_clock_wrong`), does not lead, and counts as a failure.
- `kestrel_append_waiting_bytes` shows the entries that wait at a node, and `kestrel_held_through_height` how far it has the bodies.
- Anchors, which keep receipts small in an old log. `kestrel-lab new-client` and `fork --attack across-anchors` put them to the test.
- `kestrel member add` and `remove`, `kestrel actions`, and a right to be seated.
- In the lab: attacks by one key (`abuse`), mutation runs (`mutate`), capped links and old logs (`swap --link`, `--aged`), and runs on separate machines (`rehearse`), with each role's usage and `--profiles`.

## Changed

- `go test ./...` leaves out the slowest tests, so that it fits on two cores. `make test-all` and CI run them all.
- A hospital sends each pack to five of seven acceptors, and not to all of them. Consensus orders its hash once a majority holds it.
- Packs travel as [plain frames over TLS](../../docs/use/api.md#pack-streams), at `GET /packs`. The `PackStream` call is gone.
- Replicas take payloads from each other in groups, and only outlines down a tree. A replica whose hospital writes more forwards less.
- A leader that leaves hands over to the acceptor that is nearest to the others.
- With an archive, a node still copies back to its own retention. While the archive fails, a release waits for that, or for a waiver by two hospitals. A node with no address for the archive gets no role.
- A refusal that ends a call takes the word of the caller's own hospital, or of two others.
- `kestrel status` exits with 1 when it says `NOT HEALTHY`. A round of a later era is written `1:0.3`.
- The HL7 bridge delivers under control ids of its own, and refuses training messages unless `--allow-training` is given.
- Trims, releases and self-healing need witnesses from a majority of the acceptors. Operators' commands go to every acceptor.
- Nodes of two hospitals check each archive segment before any copy is dropped.
- Revoking another hospital's key takes two operators.
- A hospital can have 100,000 writers at once, where it had 16,384.
- `kestrel version --json` gives `protocol` in place of `wire_version`.
- The replicated state is stored, sent and archived in chunks.
- A node has at most six connections to each peer, where it had eleven.
- A replica no longer gives its memory back within seconds of falling idle.

## Changed by fixes

[Each bug's page](../README.md#bugs) says what its fix cost.

- An empty or null `unchanged_since` is refused. `kestrel lookup` fails, and gives no mark, if the history is cut short.
- The archive has a folder `charters`, which must never expire. Every node reads back all that it drops. `lost=` in its address writes off a gap.
- `kestrel archive read` fails at a gap or at damage above the last block. It needs `--unlinked` for entries that a gap cuts off from a later recovery.
- `kestrel consortium recover` records each era in `eras`, refuses blocks that an earlier one gave up unless `--unused` says otherwise, and never writes to a survivor.
- `kestrel verify --era` may say that it cannot tell. `kestrel audit` takes refusals and proofs, and has `--source-timeout`.
- A vouch covers one process, and the operator must reach each node that is vouched for.
- `kestrel status` says healthy only if every seated member has answered for itself. Signed commands go to every acceptor, even with `--node`.
- The HL7 bridge hangs up on a sender that goes on past `AR`, and holds a patient's later messages behind one that is given up. Delivered marks begin with `H`. It refuses the consortium's root as `--tls-ca`.
- A connection ends when the certificate at its other end expires.
- `kestrel consortium recover --nodes` takes `NAME=SEAT`, which `kestrel node draw-seat` prints on each node. `kestrel consortium anchor` has `--addresses`.
- Clients and nodes sync each commit that they keep before they act on it, so a slow disk there slows their answers.
- A lookup asks a second hospital, unless it has `--node` or `LookupOptions.OwnWord`, so acceptors keep an index. A fresh filtered read fetches every entry.
- The HL7 bridge refuses an order whose cancellation is in the log already.
- An audit reads the archive's outlines. An archive object of an unknown era stops a read or a restore, unless `--unlinked` or `--declare-lost` is given.
- A gateway-only node gives no metrics or evidence to other machines while it reaches no acceptor.
- A proof of old disks may rest on a recovery's base, and on no statement of a later era than the fork (rule P4).
- The archive keeps each era's segments together, has a second copy of the outlines in each object of bodies, and has a folder `replay`, which must never expire.
- An operator's requests end with its certificate, and an enrolment with no date makes none. To repeat a `kestrel member` command takes a quorum.
- `kestrel consortium recover` and `kestrel node recover` read back all the history that must be kept, which takes long with no archive. `recover` has `--back-to`, saves what it gives up, and refuses a replaced root key or a running node that turns it away.
- `kestrel verify --era` says that it cannot tell unless its files show a later era. `kestrel orphans` fails on a source that holds nothing.
- The HL7 bridge takes only printable ASCII, in one spelling, for a patient's identifier. A stalled frame gets `AR`, and a refused batch needs a quorum.
- A client copies the charters before its anchor in the background. A Python lookup asks a second hospital, and a Python follower links its pages.
- A node whose certificate is out of date at its start waits, and does not exit. A gateway-only node saves its roster.
- Timeouts stretch where most acceptors are far away, and a leader whose own link is slow steps down.
- `kestrel` refuses any flag whose value is empty. A `kestrel member` command does not count words that it has heard before as progress.
- `kestrel orphans` has a fourth fate, `uncertified`, for entries of pending blocks. `kestrel node recover` saves those in `DATA/pending-before-era-N`.
- An HL7 batch's messages before the first unfit one are tried, where none was. A retry counts against a message only if the failure is its own.
- A read from beyond a node's end is made fresh, unless it follows. A page may end before its certificate at a discarded block, which an older Go client does not take.
- With no links, an entry behind one that came early gets `REASON_GAP`, and not `REASON_UNLINKED`.
- `kestrel orphans` takes the archive's URL, and with `--genesis` needs no cluster. `kestrel consortium recover` names the old blocks that a gap cuts off.
- To repeat `kestrel member waive` takes a quorum. A node that has been silent is named as noisy up to 30 s later.

## Fixed

- After a restore with a gap, lookups, health and replacements could hang for good.
- Nodes did not put a written-off gap's evidence back in the archive, so a restore could not link the blocks before it.
- The archive's scrub missed rot in blocks that a gap cuts off. After a waiver the status could say healthy, though only a node's memory linked those blocks.
- Leavers could be released with a gap's last headers, if a node had offered those without certificates.
- With a gap and a dead leaver, lookups at a newcomer waited 40 s.
- A node's file of charters grew fast while it could not be read.
- One rotten block, or reads that failed for a moment, could stop the log after every node had restarted, or keep new clients out.
- At long round trips a newcomer could fail to catch up, a new client could not connect, and writers with a short timeout fell behind.
- If every node started while its reads failed, no leader was ever elected.
- A recovery could not go on from a trimmed folder with no `snapshot`, and copied nothing from one that ended in a lost segment. No tool listed the orphans that only the archive had.
- A paged read could end early at a node that was behind. A read could be told that sound entries were discarded, or be sent to a start that was gone.
- An HL7 resend could get `AE` for another message of its batch, and then land.
- A node verified a whole archived segment again for each entry of each lookup, which could hold HL7 orders up for minutes.
- The console gave up on a lookup after 30 s, though it was making progress.
- A closed pipe or SIGHUP killed `kestrel append` before it said how to go on. An empty `--writer` doubled a resend, and an empty `--key` read every patient.
- Nodes that were behind could call a waiver done, and a `kestrel member` command could outlast its timeout.
- A Python lookup of a slow history began again at each call.
- After a pause, or across long round trips, the status advised shutting out an honest spare.
- A recovery could keep a rotten block in silence, name the wrong folder as the history, or give up sound entries for one bad sector. `kestrel orphans` could leave lost orders out.
- After a crash and a recovery, `kestrel orphans` left out the last acknowledged entries. It now lists those of pending blocks as `uncertified`, and `node recover` saves them.
- A node that was started without `kestrel node recover` forgot the entries of its pending blocks. It now saves them itself, before it commits a block of the new era.
- A recovery gave up acknowledged entries of pending blocks whose certificate had survived, in `DATA/kept` or in another folder. It now keeps them.
- `kestrel dev restore` did not say where nodes had saved their pending blocks, or set their folders aside.
- After a fork, `kestrel consortium recover` stated too late a position for what may be lost. It now states 0.
- A second recovery called old blocks lost that were in a folder which the first had set aside.
- After a second recovery, `kestrel orphans` could list an entry twice. Each line now has its `era`, and `earlier` if an earlier recovery gave it up.
- `kestrel consortium anchor` failed for good if the last anchor was on a branch that a recovery gave up.
- `kestrel actions` left out vouches from before an anchor or long ago, and did not say so. The answer now has `vouches_after`, and the Go client returns a `VouchesError` with the list.
- A recovery could call old blocks lost whose packs were split among the folders, and leave such a folder out of its advice.
- An idle log did not archive a revocation or a release, so a restore undid it. One old receipt could keep `kestrel orphans` from writing any list.
- A restore could not go past a lost outline, or could miss an era. A fault of a store could pass for the archive's end.
- A cancelled replacement could be carried out, and `verify --era` could say that a lost order's receipt stood.
- The HL7 bridge could give one patient two keys, refuse a message that was in the log, give up one that the listener would have taken, or refuse a long-stay patient for ever.
- With one link cut between two followers, a restart of the leader stopped the log, and the status said that it was healthy. It now names that link, and is not healthy.
- In an HL7 batch with no count, an order that a note quoted could land. A sender that ends its segments with line feeds must now give the count. A line of prose in a note could have a batch refused.
- The HL7 bridge left its cursor behind entries that it had passed over, and `read --since` could say "discarded" though every entry from that time on was there.
- A node could advise shutting out its own key, and two `kestrel dev` clusters could be given the same ports.
- Entries at the edge of a gap, or between two gaps, could be called discarded, and `kestrel actions` dated a vouch too early.
- A Go follower could stop when its last entry had left the disks, and a leaver that could not read its evidence could be released with it.
- A snapshot could move a node's readers to another branch of a fork, and an evidence file could lack its charters.
- A replica or a gateway-only node could stop serving for good after replacements, and a new client could fail to start.
- Long round trips, most clocks being wrong, or a leaver's restart could stop the log or a replacement.
- A replica could drop the last sound copy of entries that had rotted in the archive, and lost outlines were not made again.
- A power cut could lose a reader's evidence, and a node could be given its recovery's seat twice.
- A read could pass from one branch of a fork to the other, and a client could be told that a recovery had lost less than it had.
- A leader could hide that a member lacked history, and a replaced founder's key could make a new client's status healthy.
- An election could wait for ever for a node that had taken a block after its promise.
- Old reads waited for a dead spare, and a client tied to an acceptor waited while that heard no leader.
- An anchor stopped trims, self-healing and replacement, and kept new clients from reading.
- Two old disks and a slow intact one could fork the log, and a liar could save up a vouch.
- A passing read error could erase a folder, and a repeated or second recovery could drop entries that had survived.
- One lost object could hide all the later archive, and a restore then said that nothing was lost.
- After a recovery, the abandoned branch could pass for the log, readers could skip new entries, and a lost order's receipt could be overwritten.
- `Writer.Resume` could report success for a refused order.
- One node could make the status healthy or forked, and hung disks and expired certificates counted as seats.
- Revoked, released and expired keys could go on getting orders, and one key could grow a node's memory without bound.
- A one-way cut, a clock that was wrong for a moment, or a full disk could stop a node, a replacement or the log for good.
- A reader on a slow link could take a long page for silence, and leave a sound node.
- With an archive, the status gave no time for a newcomer's copying and called it stuck after 30 s. The copying also fell short of the background rate.
- An append of a writer with a given id timed out while a new client was still copying a long lineage.
- A checkpoint could stall the log for a tenth of a second when many hospitals each had thousands of active writers.
- One acceptor with a slow disk kept `kestrel status` from saying healthy, and was not named.
- `kestrel member add` and `replace` could refuse a newcomer that was still joining, above all when they named two.
- One corrupt member could get an honest node convicted, write as another hospital, erase the acceptors' history, or stop the log for good.
- An unmounted archive could lose acknowledged entries.
- One replica could make a fresh read miss an entry.
- A block that a lying leader had certified and then dropped could be indexed, served, archived or recovered.
- One padded block, or millions of writers, could stop archiving, reads and joining for good.
- A liar could put off its own replacement.
- A few cut links could keep a hospital's large appends out, though a majority was connected.
- A resend whose first block was discarded, or far back in a remote archive, was never answered.
- `kestrel_disk_backlog_bytes` left out packs' bodies, which are most of what is written.
- The HL7 bridge could acknowledge an order that was cut short, and one refused message held up all the others.

[SECURITY.md](../../SECURITY.md) says what one corrupt key can still do.
