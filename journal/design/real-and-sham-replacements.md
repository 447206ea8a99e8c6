# Real and sham replacements

## The problem

The rehearsal reported the worst second from just before each replacement until 3 s after its release. That had three faults.

- It could not say whose fault a bad second was. The yardstick, on the same machines, had a second of 568 ms away from any replacement.
- It could miss a stall. A newcomer copies history after the release, outside the span. The sum of sixty hospitals also hides one that has stopped.
- A slow release got a longer span, and so a worse maximum by chance alone.

## The choices

| Question | Chosen | Rejected |
|---|---|---|
| What to compare with | shams in the same run | a second run with no replacements, which meets other neighbours |
| How to draw them | a coin for each pair of slots | a coin for each slot, which may give 22 and 38, or put most of one kind in a quiet quarter of an hour; strict turns, which could keep step with a periodic job |
| What span to judge | the whole slot, for both kinds | until the release, which a sham lacks |
| What is noise | over a quarter of one machine's processors, in one second | a mean over the slot or the machines, which hides the one pause that makes a worst second; any rule that reads the waits |
| Whose machines count | seats, and hospitals with 1% of the load | all 75, of which most cannot set a p99 |

A quarter of a second is the target for the worst second, which is why the limit is a quarter. It was fixed before any run, and may prove to leave few clean slots.
Time is stolen only from a processor that has work, so a replacement can make its own slot noisy. The report therefore also compares all slots.

## The size of the results

A scoped hospital's account listed the position of each of its entries on a shared patient. By arithmetic that is 4 MB at the busiest hospital in ten minutes.
Another hospital is owed all of those after its own first. So the account now keeps one sum for each stretch between two hospitals' first entries, and single positions only for the last million of the log.
A reader that ends further behind than that cannot be judged, and fails the run. Each second's waits are saved in buckets of 3%, and results are compressed.
With made-up traffic of that size the busiest hospital's file is 333 KiB.

The first trial, on one busy machine, had no spares for a slot: each new spare had waited 7 s to start, behind a sync of the whole machine. Now only its own files are synced.
