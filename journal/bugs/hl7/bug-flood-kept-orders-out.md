# A flood of one patient's key kept that patient's orders out

A bridge appends on the condition that the patient is unchanged since its lookup. One faulty client that wrote the key without a break failed that condition every time.

| Option | Why not, or why | |
|---|---|---|
| A condition that covers only one hospital's entries | The real cure, and proof against a corrupt hospital too. It changes a signed format and the replicated state | reasoned |
| After some losses, append with no condition, under a writer id made from the patient | A writer belongs to one certificate, so two bridges could both land. And a copy could land after its `AE` | reasoned |
| A fixed rate for each key | It would slow every busy key, though nobody is kept out | reasoned |
| The leader holds back packs with the key | It delays all of a hospital's entries in those packs | reasoned |
| **The flooder's own node pauses it while someone is starved** | Every node sees refusals in the blocks, so it needs no message. With no refusals it costs one atomic read for each request | built |

On three real nodes over loopback, with four flooders, five orders took 77 to 135 ms. Without the pause, three took 74 to 777 ms, and the fourth got `AR` after its whole minute. One run each.

The first form of that test had one flooder, and passed without the fix: over loopback, one client leaves gaps as long as an append.
The failing run also pointed to a second cause. Each try looked through the whole flood again, and so would in the end outlast any pause. The bridge now keeps any lookup of more than one page.

## What is left

- A lookup and an append must fit in the pause. With three clusters and two other tests on four cores, mostly raced, orders took up to 39 s, and five got `AR` after a minute.
  So the test on real nodes runs only with `-flood-key`. The rule itself is tested on a virtual clock.
- A client that signs its own packs, or a corrupt node, is not paused. Revoke it.
- A hospital can feign starvation, by losing on purpose. That pauses only a client that keeps writing plain entries on the same key, for at most a second in ten. That client's whole stream waits.
