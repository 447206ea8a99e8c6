# Planted bugs

A checker that has never failed proves nothing. `kestrel-lab chaos --plant NAME` builds one bug into the nodes, and
`go test ./internal/lab/faults/plant -long` requires each to break a rule that fits it, within seeds 1 to 4. A crash, an audit's
verdict or an unhealthy status does not count: the clients' record must show it.

| Bug | Faults | The rule that must show it |
|---|---|---|
| `ack-before-sync` | `--story lost-power` | `one-position` |
| `no-sync` | `--only blackout` | `one-position`, `kept` or `progress`; in practice the log never goes on |
| `no-barrier`, `foreign-barrier` | `--story late-node` | `fresh` |
| `old-seat` | `--story stranger-old-disk` | `one-position` |
| `empty-disk-promises` | `--story stranger-empty-disks` | `one-position` |
| `resend-applied-twice` | `--story lost-batches` | `once` |
| `gap-ignored` | `--story lost-batches` | `writer-order` |
| `early-release` | `--story replace-all` | `kept` |
| `outage-counts-as-archived` | `--story long-outage` | `kept` |
| `no-election` | `--only kill` | `progress` |
| `no-quorum-is-final` | `--story bare-majority` | `errors` |

Random faults of every kind must catch `no-barrier` and `resend-applied-twice` as well.

## By construction, not by luck

A seed does not fix the timing, and five hunts used to depend on it. These counts are from eight-core virtual machines that ran two to four clusters each.

| Hunt | Before | Why it missed | Now |
|---|---|---|---|
| `old-seat`, `empty-disk-promises` | all four seeds missed in one run of CI | Every client shows each node its last head. So the first to cross the partition halted the cluster, before any had a receipt from the second branch | A stranger, who has seen nothing, appends first |
| `ack-before-sync` | seed 1 missed in 2 of 3 runs | the same | the same, after a power cut with disks that lag |
| `gap-ignored` | all four seeds missed in 2 of 7 runs | It needs a batch lost from the middle of a stream, which few draws give | Slow connections are broken twenty times |
| `early-release` | about every other seed missed when busy | The log was three fetches long, so copying could win the race with the release | 48 MiB are added first, which is 24 fetches |

Since then the first seed has caught each of them in every run, of at least a dozen each. Random faults must still catch `no-barrier`, `foreign-barrier` and
`resend-applied-twice` as well. They are no longer asked to catch `gap-ignored` or `ack-before-sync`, which they did only by luck.

Other ways to get a fork into the record were only reasoned about. Accepting the audit's verdict, or a client's fork error, would take the
system's own word for it. Stopping all clients before the split would lose the appends in flight, which the story is also there to test.
Turning the watch off would test a node that nobody runs. A stranger costs one more name in the simulated network, and it is told from the others by its loopback address.

## What the misses taught

- **`early-release` was missed twice.** First the checker's readers had woken the spares, which then held the history
  already. Then thin links, meant to slow the copying, held back the switch for 12 s, by when the copying was done. The story
  now empties the newcomers, slows only their disks, and reads the log back at the release.
- **A milder `no-quorum-is-final` is still mostly missed:** caught in 1 of 4 runs with partitions, and 0 of 8 in
  `bare-majority`. It gave its wrong error only after the node's usual wait, and the checker's clients seem to give up or move on
  before that. The planted one refuses after half a second. What a patient caller of the bare API gets is left to the server's own tests.
