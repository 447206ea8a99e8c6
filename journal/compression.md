# Batches are compressed once, at the gateway

**Problem.** At 120,000 appends a second each acceptor takes in and writes 135 MB/s. Links between hospitals carry 80 to 300 MB/s a node, and seven
copies on one disk outrun it. Orders are JSON, and shrink.

## Where, and with what

All four were built and run on a quiet 32-core virtual machine, alternately, three times each: `kestrel-lab swap --control --rate 120000 --duration 5s`,
with orders, on `296bd33`. The second and fourth are changes of a few lines to the third, and were not committed.
Bytes are the machine's own counts, for all seven nodes. About 2,700 on the network are the clients' traffic and the votes, which no option touches.

| | Network, bytes an append | Disks, bytes an append | p50, ms | p99, ms | CPU-seconds a million |
|---|--:|--:|---|---|---|
| Not at all | 9,400 | 7,980 | 10.6, 10.8, 10.6 | 35, 41, 39 | 121, 118, 122 |
| S2, by each store | 9,400 | 2,600 | 10.6, 10.9, 10.3 | 52, 41, 35 | 129, 125, 127 |
| **S2, at the gateway, and stored as it came** | 5,050 | 2,920 | 9.4, 9.4, 9.4 | 28, 29, 27 | 116, 118, 119 |
| Zstandard's fastest, likewise | 4,310 | 2,080 | 10.9, 9.8, 9.7 | 41, 49, 36 | 130, 129, 129 |

S2 at the gateway cuts batches to about a third, and pays for itself in less to encrypt, send and write. Zstandard shrinks them further,
for a tenth more CPU and a longer tail. It is the one to try if links are still the limit.

## What it needs

- **One origin to a pack.** If hospitals were compressed together, one that watched a link could test guesses at another's orders. The runs above have
  seven origins. With `--clients 60` packs are smaller: 5,700 bytes on the network against 9,560, and 3,520 on the disks against 8,010, for 2% more CPU.
- **Bounds on unpacked sizes.** A pool counts a batch unpacked, and so does a read of the disk, which put each block's full size in the index.
- **The store packs what comes without packs.** Otherwise a newcomer would need three times the others' disk for the same history.

Catching up, the relay, the archive and clients still carry plain entries.
