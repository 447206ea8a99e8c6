# Two test beds for latency

## The problem

Questions about waits needed 70 machines, at about 6 core-hours a minute, and their answers were noisy. One machine's loopback has no distance, and the kernel at hand has no netem.
An independent study built two beds as a prototype: whole nodes on a virtual clock, and real processes joined by a packet switch of our own. This page is about making them part of the project.

## Where the probes live

The beds need to see inside a node, and to shrink two thresholds so that a light load makes packs as often as the peak does.

| Option | For | Against |
|---|---|---|
| Environment variables in every build, as the prototype had | one program | a stray `KESTREL_SYNC_US` or `KESTREL_SCALE` would slow a hospital's node, and the pure core would read the environment |
| A hook in each package's configuration | no global state | about ten more fields, threaded through packages that have no other use for them |
| A patch kept beside the beds | no trace in the source | it rots with each change to the loop |
| **A build tag, `bed`** | `probe.Tracing` is the constant false in an ordinary build, so the compiler removes each probe | the tagged build could rot, so a test runs the virtual bed |

The prototype's switches for trials were left out. A trial is a branch, and two builds are compared.

## First figures

These only show that the beds agree with the study. The machine was busy with other work, and each is one run.

| Bed | Median | Stages: pack, copies, listing, votes, proof | Window | Gap |
|---|--:|---|--:|--:|
| virtual, the study, 8 seeds | 42 | 2.4, 18.4, 4.8, 11.4, 5.2 | 0.995 | 6 |
| virtual, here, 2 seeds | 40.5 | 2.5, 17.9, 4.8, 10.8, 4.7 | 0.995 | 6 |
| real, 3,000 a second, two hospitals | 43.8 at the packer, 48.9 at the clients | 8.8, 15.8, 4.7, 10.4, 2.7 | 0.976 | 18 |

## What went wrong

- The rewritten account first kept every node's commit of a block. A newcomer that replayed old blocks then put "next matchmakers" at 104 ms, where it was at 536.
- The rehearsal's report gave a longest gap of 0.0 in every run, since nothing added it up across hospitals. It now comes from the sums in steps of 10 ms.
- Once a client filtered for itself unless it named a node, each hospital's load would have fetched the whole log twice, for its own entries and for the marks.
  That would have changed the workload between versions. The load's reader now names its hospital's node.
