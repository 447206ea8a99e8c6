# Processor time: which trials were kept

At the peak `0161e2d` cost 31% more processor time than the first version. The profile is flat: system calls 22%, SHA-256 13%, waking threads 11%, signatures 9%, allocation 7%, AES 6%.
About two fifths goes by the pack or the block, and not by the entry.

## Each by itself

`kestrel-lab swap --rate 120000 --duration 5s --payload random --control`, three times each, on a quiet machine with 32 cores. The switches are in `04192dde`.
Cost is the nodes' processor-seconds for a million appends. The median is in ms.

| Trial | Cost | Median | Kept |
|---|---|---|---|
| none | 140 (the machine's first run), 109, 108 | 25.0, 23.8, 23.8 | |
| busy blocks 8 ms apart | 99, 99, 98 | 23.8, 24.2, 25.0 | yes |
| packs leave at 256 KiB | 104, 100, 100 | 23.4, 24.4, 24.2 | no |
| … at 384 KiB | 101, 99, 97 | 25.0, 24.7, 25.9 | no |
| holders speak every 6 ms | 103, 103, 102 | 23.7, 24.2, 24.7 | no |
| tables of busy keys' multiples | 104, 102, 104 | 20.6, 21.8, 22.8 | no |
| blocks 8 ms apart, and packs of 256 KiB | 89, 90, 89 | 25.3, 27.3, 26.6 | |
| … with `GOMAXPROCS=4` | 87, 88, 89 | 26.2, 27.9, 28.2 | no |

- **Larger packs** pay here because seven clients send everything. By arithmetic few of sixty hospitals fill even 128 KiB, and those would wait some 4 ms more to fill and send one. That would be a gain for this benchmark alone.
- **Slower holders** hide behind the gap between blocks here. Between sites they are on an append's path.
- **The tables** are our own arithmetic for signatures, which must gain 5% by itself and pass an independent review. They gained 4 to 6%, with twice the blocks that there are now. They were not reviewed.
  Two lanes of SHA-256 in our own assembly had gained under 4% in a prototype, and were not tried again.

## Other paths

Seven acceptors on the same machine, entries of 1 KB, alternately with `0161e2d`.

| A second | `0161e2d` | Now | Target |
|---|---|---|---|
| `append --receipts` | 740, 500, 480 | 6,300, 5,300, 5,800 | 10,000: **missed** |
| `ReadPage` in JSON, parsed by Python | 45,000, 49,000, 53,000 | 55,000, 87,000, 99,000 | 60,000: missed in one run |

Receipts are written 64 at a time, and up to 1,024 share one sync of their folder. Each file still has a sync of its own, and holds 17 to 23 KB, mostly its lineage.
At first the command closed its client before the queue had drained, so receipts missed a new anchor. Two tests failed now and then, and were wrongly taken to be too hasty.
One `syncfs` for all of them was not tried, since some file systems take it and do nothing.

A page of 1,000 entries took protojson 18 ms on a busy core, and takes encoding/json 3.3.

## The whole, against `0161e2d`

`kestrel-lab swap --rate 120000 --duration 12s --payload random`, three times each and alternately, at `7ea157e7`. The first run of `0161e2d` was on a noisy host.

| | `0161e2d` | `7ea157e7` |
|---|---|---|
| Cost | 108.6, 103.8, 103.9 | 98.7, 100.5, 100.7 |
| With `--replicas 3 --archive s3 --retain 128MiB`: cost | 150, 143, 144 | 123, 122, 129 |
| … worst second's p99, ms | 188, 111, 112 | 60, 60, 116 |
| … worst window | 0.85, 0.93, 0.92 | 0.95, 0.96, 0.86 |
| … the bucket sends, MB/s | 1,255 | 273, 277, 216 |
| … the archive's longest lag, s | 1, 0.75, 0.75 | 2.5, 2.75, 6.25 |

Against `6dd3518`, the first version, `0161e2d` had cost 113 to its 84 to 89, with a worst second of 66 to 88 ms to its 36 to 48, and a highest rate of 214,000 to 224,000 to its 246,000 to 260,000.

The lag of 6.25 s began at the replacement, and was still growing when the run ended. That led to a bug: if an uploader was released before its segment had been checked, no signature could pair with its claim, and no one else took the turn.
`TestASegmentIsUploadedAgainIfItsUploaderIsReleasedBeforeTheCheck` shows it at both versions, and `37f00551` mends it. **That it was the cause of that run's lag is not shown.**
Three more runs each of `7ea157e7` and of `3eb182fa`, which has the fix, all lagged 0.8 s. Their worst seconds were 65, 66, 75 and 91, 77, 76 ms, and their worst windows 0.93 to 0.96.

With the leader's whole site killed, at `c72f2d6a`, the longest gap was 89, 49 and 50 ms. With that site silent it was 186, 187 and 184. Each run had one election.
