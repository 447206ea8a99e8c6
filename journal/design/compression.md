# Batches are compressed once, at the gateway

**Problem.** At 120,000 appends a second each acceptor takes in and writes 135 MB/s. Links between hospitals carry 80 to 300 MB/s a node, and seven
copies on one disk outrun it. Orders are JSON, and shrink.

## Where, and with what

All four were built and run on a quiet 32-core virtual machine, alternately, three times each: `kestrel-lab swap --control --rate 120000 --duration 5s`,
with orders, on `296bd33`. `cb12c6b` replaced the first by the third. The second and fourth are changes of a few lines to the third, and were not committed.
Bytes are the machine's own counts, for all seven nodes. About 2,700 on the network are the clients' traffic and the votes, which no option touches.

| | Network, bytes an append | Disks, bytes an append | p50, ms | p99, ms | CPU-seconds a million |
|---|--:|--:|---|---|---|
| Not at all | 9,400 | 7,980 | 10.6, 10.8, 10.6 | 35, 41, 39 | 121, 118, 122 |
| S2, by each store | 9,400 | 2,600 | 10.6, 10.9, 10.3 | 52, 41, 35 | 129, 125, 127 |
| **S2, at the gateway, and stored as it came** | 5,050 | 2,920 | 9.4, 9.4, 9.4 | 28, 29, 27 | 116, 118, 119 |
| Zstandard's fastest, likewise | 4,310 | 2,080 | 10.9, 9.8, 9.7 | 41, 49, 36 | 130, 129, 129 |

S2 at the gateway cuts batches to about a third, and pays for itself in less to encrypt, send and write. Zstandard shrinks them further,
for a tenth more CPU and a longer tail. It is the one to try if links are still the limit. No run here had thin links.
The highest rate on orders, over 5 s, was 259, 263 and 264 thousand a second, against 190, 245 and 251 without compression.

## Payloads that do not shrink

We guessed that S2 gives up fast enough to be always tried. It seemed to cost 2% more CPU and 4% of the highest rate, so a pack is now
left alone, and not even copied, unless its first 4 KiB shrink. What remains, about 1% in the medians at 120,000/s and 3% at the highest rate, is less than the spread between runs:

| Random payloads, 5 s | Without (`d712453`) | With (`cb12c6b`) |
|---|---|---|
| 120,000/s: CPU-seconds a million | 102, 90, 91 | 94, 92, 90 |
| … p99, ms | 42, 32, 31 | 53, 29, 32 |
| Highest rate, thousands a second | 217, 299, 301, 298 | 261, 298, 306, 285 |
| … CPU-seconds a million | 67, 54, 53, 53 | 60, 55, 53, 55 |

## Where the disk is the limit

The shared disk slows to about 450 MB/s after some 12 GB of fresh writes. These are the same two commits, with orders and `--retain 6GiB --duration 40s`, one run each.

| | Without | With |
|---|---|---|
| 120,000/s: written, MB/s | 930 needed | 313 |
| … p50 and p99, ms | 1,483 and 12,714 | 11 and 21 |
| … worst window | 0.28 | 0.975 |
| As fast as it goes: mean, thousands a second | 140 | 185 |
| … in its slow stretches | 49 to 66 | 87 to 114 |

So it holds the peak where the plain log collapses, but that run wrote only 12.5 GB, and may have ended before the disk slowed.
On the slowed disk it went about 1.7 times as fast as the plain log, and **not the three times that the bytes allow**, nor 120,000/s.
Waits there were mostly near 30 ms, so the load seems to have been held back by its one reader, reading from the same disk, and not by the writes. That was not isolated.

## What it needs

- **One origin to a pack.** If hospitals were compressed together, one that watched a link could test guesses at another's orders. The runs above have
  seven origins. With `--clients 60` packs are smaller: 5,700 bytes on the network against 9,560, and 3,520 on the disks against 8,010, for 2% more CPU.
- **Bounds on unpacked sizes.** A pool counts a batch unpacked, and so does a read of the disk, which put each block's full size in the index.
- **The store packs what comes without packs.** Otherwise a newcomer would need three times the others' disk for the same history.

Catching up, the relay, the archive and clients still carry plain entries.
