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
One `syncfs` for all of them was not tried, since some file systems take it and do nothing.

A page of 1,000 entries took protojson 18 ms on a busy core, and takes encoding/json 3.3.
