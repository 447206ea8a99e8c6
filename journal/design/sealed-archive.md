# The sealed archive

## The problem

Any credential for a bucket read every order, and with two stores there are two owners. A search of a store in the clear finds a planted patient, the drug and the patient's hash (`TestAnOldArchiveIsSealedByFillingNewStores` does that first).
[The manual](../../docs/design/sealing.md) has the design. This page has the choices.

## Choices

**DARE 2.0, by `minio/sio`, and wraps by `crypto/hpke`.** An earlier trial put `age` at 0.16 of a core for one pass over the peak, against 0.08 to 0.09. DARE's chunks open alone, which ranged reads need.
The archive key is X25519, since 32 bytes fit a finding and a command. A hybrid with ML-KEM has a public key of 1,216 bytes. So someone who copies a store today could open its wraps with a quantum computer, if one is ever built.

**One wrap of all keys, and not one of each.** With an object for each key and acceptor, every newcomer would store a year's twelve in each store. Now a process stores one object in each, and one more at each rotation.

**Findings, and no new kind of change.** A log key is one more thing that acceptors witness, so three facts serve, and consensus did not change. Keys travel in the custody machine's reports, whose topic no scoped certificate is ever sent.
That put drawing, passing on and wrapping in the pure machine, where the simulator runs the real rules.

**A missing key is not `ErrWithheld`.** The first sketch said that it should be. But withheld blocks count as missing from a store, are mended, and are given up by `--declare-lost`.
A node that had lost its file would have called both stores damaged, and an operator who forgot `--shares` could have written off the whole log. So it is an error that says nothing of the object, as a timeout is.

**A node's keys do not all open.** An acceptor syncs a candidate before the log records it. If it opened with that, a corrupt leader could seal under a key that has no wraps, and have honest checkers attest it.

**A restore can give up a key's record and keep its objects.** Blocks 90 to 99 may be uploaded under a key that block 101 recorded, and the base may be 99. Sealing each segment under the key of its own height would not cover the first key, records of access, or a refill.
So the recovery carries every key that it found, and the new era records them again. Any node can plant wraps, so it carries at most 256 unrecorded keys, those that it used first.

**The recovery's file carries the keys.** With `node recover --keys` alone, every old script would have made nodes that open nothing. The file already holds entries, and goes only to full nodes.

**A store counts without an old key that the witness lacks.** Requiring every recorded key would let one key that is lost for good stop every trim, and fill the disks. A release does require them all, and can be waived.

**The head is asked for beside the chunks.** The name gives the object's size, so a reader of a sealed log knows where the chunks lie before it has the head. A first read is two requests and one round trip, and later ones are one request.
A stretch's name has no size, so its first read takes one more round trip. An object in the clear in a sealed log costs two wasted requests, once.

**Sealing on the way renames.** A snapshot lists its chunks by their hashes, which sealing changes. Its reader now takes any object of chunks at that height if the listed one is missing, since each chunk is checked against the checkpoint anyway.
Two stores compare objects by content, or each would copy the other's twin for ever.

## Measured

Cores at the peak's 139 MB/s, on one core of a busy Xeon at 2.8 GHz. Each of two stores has its own segments, so the archivers make four passes: two seals and two openings. The first estimate had three.

| | Seal | Open | Four passes |
|---|--:|--:|--:|
| Into a second buffer, as first built (`b5ac0b46`) | 0.089 to 0.101 | 0.078 to 0.081 | 0.33 to 0.36 |
| In place (`BenchmarkTwoStoresAtThePeak`, three runs) | | | **0.21, 0.22, 0.23** |
| Bare AES-256-GCM, in place, one run | 0.054 | | 0.22 |

So the first build missed the budget of 0.25, and the second is at the cipher's own speed. Filling a store and the scrub add passes of their own.

`TestNoBlockBecomesUnopenable` passed 400 seeds, with 1,707 keys, 2,098 lost files of keys and 2,577 stores that refused wraps. It catches each of three planted bugs at its third seed.

## What is left

- An object in the clear is still read and attested after the switch. A corrupt uploader could store one, but could as well publish it.
- Old wraps cannot be deleted, so a former archive key opens all that was sealed before it was replaced. Only new stores end that, and even they keep the old log keys for the objects that are copied as they are.
- No command takes a recorded key out of the log. If one is lost from every node and every wrap, the cluster stays unhealthy, its objects are never mended, and each release takes a waiver.
- A restore that gives up the block of `archive seal` gives up the command. It must be given again, and [the archive waits for that](../checks/check-sealing.md).

## Names and ranged reads

[The cost of sealing](../../docs/reference/performance.md) falls on the archivers. A name hashes the sealed bytes, so rot is found with no key. A ranged read takes whole chunks of 64 KiB. The first of an object also asks for its head, and the node remembers that.
