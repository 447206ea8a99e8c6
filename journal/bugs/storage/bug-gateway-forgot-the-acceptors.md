# A gateway-only node that was restarted after the founders had gone never served again

**How it showed.** An independent tester of the clients replaced the founders one by one, and then restarted a gateway-only node with its disk intact.
It dialled only the founders, and refused every call from then on. Our tests missed it because `kestrel dev` rewrites every node's seeds.

**Cause.** The roster was in memory alone, and began from genesis. Such a node commits no membership, so nothing on its disk had an address.
Spares and replicas have the membership, and both served at once in the tester's case.

**Fix.** The node saves its roster in the file `roster`: the signed node info, the hash of the charter, and the barred keys.
It replaces the file in one synced step when the roster has changed, which it looks for five times a second, and when it stops.

- Node info from the file is verified as if a peer had sent it, and the charter must be one that the lineage has verified. That a key is barred rests on the checksum.
- The file never makes the roster usable. Two hospitals must still answer, or a nonce be certified. A key that had lost its seat or was barred does not count.
- From a damaged file only the sound node info is taken. No failure to read or write it stops the node.
- A restart no longer clears a bar, and a recovery may give up the block behind one. So a new era's charter lifts every bar, until two hospitals repeat it.
  At first it lifted only its own acceptors'. A second tester then had a spare seated that stayed barred for good (`TestANewEraLiftsTheBarFromASpareToo`).

**Tests.** `TestAGatewayOnlyNodeThatIsRestartedWhenTheFoundersAreGoneServes`, `TestASavedRosterGivesNoSayToALeaverOrABarredKey`, `TestADamagedRosterFileGivesNoFalseAddress`.

**Cost.** One new file, with a record for each node that the gateway has known to have the right to a seat.
A node with no such file needs a founder or a seed that lives, so check the seeds before the restart that first brings this program.
So does one that was down while every acceptor and spare that it knew of went.
