# A node believes only its own chain

**The problem.** A lying leader can have a block certified, keep the certificate, and go on without the block. The Go client allowed for that. Nodes did not:
one that lacked a height took any certified block for it. An independent check had a new replica index an empty block in place of an order, and a patient
got two anticoagulants with a clean audit. It also showed the reverse fault. Hashes prove a block with no certificate, so history was copied without any,
and then no page of a read could end inside it. An honest node that had been off did that to itself.

## Descent

| Option | Why not, or why |
|---|---|
| Serve and index nothing until backfill has closed the hole | A spare never backfills, and a newcomer to an old log would answer nothing for hours |
| Check the chain in the index alone | Reads, traces and uploads had the same fault |
| **Descend by skip links in `History`, which all of them read through** | A few dozen headers, from any source, and one more round trip for a read from a peer |

These were reasoned about, and only the last was built. The first guess was that the node's own disk needs no check. It does: a node can commit such a block, fall behind,
and install a snapshot of the true log. So only the blocks with no hole above them are taken as they are.

The core still commits on a certificate, from the relay or from a fetch, and feeds other cores from its disk as it is. It has nothing else to go by.
A node that is fooled there has a fork on its disk, which is the fork detector's business.

## Certificates

Refusing every bare copy would give a liar a new way to stop replacements, since a leader can keep the certificates of a round's end to itself. So a bare copy is
passed over, and is taken only when no peer has better and two hospitals have said so. With one holder left, a bare run is reported and not copied.

Judging each answer alone failed, because short answers add up. Judging it with its neighbours failed too, and a test showed it: the liar gave a run that
just passed, every honest answer below it then made the run bare, and two hospitals settled for that. Each generation of nodes could have lengthened the gap.
Now the node first asks for a certificate within the run that it already has.

A node that has caught up keeps one certificate in up to 128 blocks, so a receipt from it can hold that many headers, about 44 KB.

## The archive

A piece may run on past the tip that is signed for, to reach a certificate. Its checker now waits until it has committed that far.

An object that the store will not give is neither sound nor known to be lost. Readers go on to the next, and never call its blocks gone. Acceptors treat
it as a gap, and upload again. A reader with no cluster cannot pass over such an object under `eras/`, since it may be a true recovery.

## Reads

A read takes the outlines, and then only the bodies that it needs: from this node, or else from peers or the archive. Old data bypasses the page cache, so that it cannot crowd out live writes.

A certificate is not enough for what comes from elsewhere, since a lying leader can have a block certified and then leave it out.
Hashes must lead down to the block from the node's own head, unless it is [buried](../../docs/design/archive.md#objects) below a loss.
