# Planted bugs

A checker that has never failed proves nothing. `kestrel-lab chaos --plant NAME` builds one bug into the nodes, and
`go test ./internal/faults/plant -long` requires each to break a rule that fits it, within seeds 1 to 4. A crash, an audit's
verdict or an unhealthy status does not count: the clients' record must show it.

One run of that test, at df33613, on one 32-core virtual machine that was shared with much other work. A seed does not fix the
timing, so the counts vary.

| Bug | Faults | Seed | Violations of the rule |
|---|---|---|---|
| `ack-before-sync` | `--only blackout` | 2 | 179 `one-position` |
| `no-sync` | `--only blackout` | 1 | 2 `progress`: the log never goes on |
| `no-barrier` | any | 1 | 54 `fresh` |
| `foreign-barrier` | `--only delay,partition,pause` | 2 | 3 `fresh` |
| `old-seat` | `--story split-old-disk` | 1 | 63 `one-position` |
| `empty-disk-promises` | `--story split-empty-disks` | 4 | 2 `one-position`; seeds 1 and 2 broke `fresh` |
| `resend-applied-twice` | any | 1 | 666 `once` |
| `gap-ignored` | any | 1 | 1 `writer-order` |
| `early-release` | `--story replace-all` | 1 | 1 `kept` |
| `outage-counts-as-archived` | `--story long-outage` | 1 | 1 `kept` |
| `no-election` | `--only kill` | 1 | 2 `progress` |
| `no-quorum-is-final` | `--story bare-majority` | 1 | 3,161 `errors` |

Of the earlier seeds, only `foreign-barrier`'s passed as sound. The others failed by other rules: nodes and clients stop
when they see a fork, often before the record holds both branches. So `fresh` now counts for the two split stories too.

## What the misses taught

- **`early-release` was missed twice.** First the checker's readers had woken the spares, which then held the history
  already. Then thin links, meant to slow the copying, held back the switch for 12 s, by when the copying was done. The story
  now empties the newcomers, slows only their disks, and reads the log back at the release.
- **A milder `no-quorum-is-final` is still mostly missed:** caught in 1 of 4 runs with partitions, and 0 of 8 in
  `bare-majority`. It gave its wrong error only after the node's usual wait, and the checker's clients seem to give up or move on
  before that. The planted one refuses after half a second. What a patient caller of the bare API gets is left to the server's own tests.
