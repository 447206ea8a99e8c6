# History yields the disk to appends

## The problem

Copies of history yielded the link to appends, but the disk only in part. This was found by reading the code, after runs on disks with little to spare.

- The pack store chose a journal by a pack's last height. A committed pack of the last few thousand blocks could still be listed by that measure, so it went to the live journal, ahead of the packs that votes wait for.
  A restock put up to 32 MiB there at once.
- Reads for a newcomer never stood aside.
- The fill journal stood aside only behind 4 MiB of new bodies, and still wrote up to 20 MiB/s.

## The choices

A caller that copies history says so, with `PutHistory` or `ReadHistory`. Both wait while over 1 MiB of new bodies wait, for at most the time that their bytes take at 4 MiB/s, which is history's floor on the link.
The fill journal syncs in steps of 512 KiB, where it was 1 MiB. The cost is twice the syncs for a byte of history, on an idle disk too.

A prototype differed in two ways, and neither was kept.

- It held back every read from the disk. That includes a body that a vote waits for, and the archiver's reads, which must outrun the log. Now only another node's asks for history wait.
- It always stood aside. But bodies that are fetched for a reader are put with no regard to the backlog, and at 96 MiB an acceptor stops voting. Writes no longer stand aside once 48 MiB of history waits.

## What was checked

Tests on a fake clock hold the journal that a pack goes to, the floor, the bound, and which fetches yield. The prototype's trial was not conclusive, since its bad runs were each a machine's first.

`d219b25b` took turns with itself less this change, at 120,000 appends a second, with a replacement, no archive and each acceptor's disk held to 175 MB/s.
The worst seconds were 117, 94 and 96 ms, against 131, 106 and 110. The windows were 0.917, 0.919 and 0.911, against 0.899, 0.904 and 0.914, so the target of 0.92 is just missed.
The untimed first run without it fell 4.7 s behind, and was again the machine's first.
