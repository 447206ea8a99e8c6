# The promises, checked from outside a tenth time

An independent check ran [`outside/run`](../../outside/README.md) against [the 62 promises](../../docs/reference/promises.md), at 0937f398, with the new seed 4817.
It had 20 of 32 cores, shared with a run of CI, and three clusters at a time. The machine's load was 130 to 281. It changed no product code, and no limit, scenario or rule. It ran nothing twice.

**None of the 16 default scenarios broke a promise: 40 held, none broken, 22 not exercised.** The run had 898,261 appends, and took six and a half minutes.

Power cuts still undo writes: 80, of which 48 were in `blackout`. Full disks refused 27. The self-test noticed all 79 spoiled records. No log has a panic, and no timeline advised `kestrel shut-out`.

## Each promise

| Verdict | Promises | Evidence |
|---|---|---|
| Broken | none in this run | |
| Held | 1 to 7, 10 to 14, 19, 25 to 27, 29 to 35, 41, 43 to 50, 52, 54 to 60 | 901,909 entries read back, 98 kills, 28 changes of members, 5,352 fresh reads, 5,869 lookups. 31 had 26 disks and vouches, 50 had 4 reads, and 56 had 591 deliveries. 19 and 41 had no liar |
| Not exercised | 8, 9, 15 to 18, 20 to 24, 28, 36 to 40, 42, 51, 53, 61, 62 | speed, size and age; liars and hostile keys; the review of the design; very old marks; recoveries; the growth of disks; entries behind a refusal; operators' actions |

"Held" speaks of this run. [The known issues](../../docs/known-issues.md) still break the promises that they name.

## The reproductions of faults in 0161e2d

Each script exits with 1 while its fault shows. They ran once each, two at a time.

| Script | Exit | Script | Exit |
|---|--:|---|--:|
| `p01_line_ends` | 0 | `p08_character_sets` | 0 |
| `p02_identifier_type`, with `--identifier-type NI` | 0 | `p09_cold_storage` | 0 |
| `p03_object_lock` | 0 | `p10_windows_files` | 0 |
| `p04_versioned_listing` | 0 | `p11_settings` | 0 |
| `p05_slow_down` | 0 | `p12_grpc_unknown_method` | 0 |
| `p06_acknowledgements` | 0 | `p14_cancel_newcomer` | 0 |
| `p07_framing` | 0 | `p15_new_address` | 0 |

**`p09` proves little.** It took 161 s, so it seems to have waited out its 150 s for the status to stop saying "Healthy". It requires only that the status does not say "has lost", and not that it gives the store's reason.
Its store allows deletes, so the nodes now keep their own copies. Whether that is why was not sought.

## Is the harness as strict as at 0161e2d?

For the default scenarios, yes. No limit, rule or spoiler changed, and no older scenario.

| Change | Judgement |
|---|---|
| `old-disks`, and the event `asks_vouch` | stricter. It has two old disks with two silent nodes, and three with a slow one, as the new 31 allows |
| Nodes have `deletable_archive = true` | needed, or no entry would leave a disk for a folder, and 35 would be tested less. So the default, which relies on no such store, is not checked from outside |
| `configure` also sets a line that is commented out | only sets up |
| The JSON writer sends each answer's `link` | a port, with the same rules. No caller without a link is tried, such as one written for 0161e2d |
| `recoveries.py` always gives `--give-up 10m` | its rules are the same, but it would not notice a recovery that gives entries up without that flag. It does not check `kestrel orphans` |

The harness covers the reworded 50 and 56 only in part:

- **50:** it objects to "gone" where nothing may be discarded, and to a start that cannot be read. Where discarding is allowed, it does not compare "gone" with the declared range.
- **56:** it allows a new control id and no other change, as before. Its messages already end their segments in carriage returns. `p01` tries the others.

## The manual's list beside the independent one

Both have 62 rows. In 59, the promise and "False if" are word for word the same. 31, 50 and 56 have the agreed new words; 56 keeps its order and its one repeat, and 50 gains a way to be false. Every test that the page names exists.

The notes beneath the tables differ:

- **The note on 55 is stale.** It links to "one known exception" in the known issues, which have none about `AE`. [The threat model](../../docs/design/threat-model.md#l4-a-senders-own-order) has it now: a mark beyond the log's end.
- **The notes on 44, 55, 56 and 58 are new, and give less than the independent list**, where they were not reworded: a writer that has lost its link; a dropped byte order mark, and `AE` across releases or flags; `--order patient`; and callers that must send `link` and `last_block`.
- **56 says "every message"**, and training messages are not delivered. That is a known issue, and the note on 56 omits it.
- "Not promised" had a lookup or filtered read being whole "if its node lies". It now says "at a named node that lies, or in JSON". That can be read as excusing an honest node's JSON lookup, which 58 promises.

## Not run

The scenarios that run only when named, `outside/recoveries.py`, `p13_shared_folder`, an upgrade from 0161e2d, the lab's forks and attacks, planted bugs, and the `TestKnownBug` tests. Later commits were not checked.
