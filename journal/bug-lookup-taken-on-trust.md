# A short or stale lookup passed for a whole one

| How it showed | Fix | Test |
|---|---|---|
| `kestrel lookup` only warned of a history that was cut short, exited 0, and printed a mark for a script to append with | It prints the entries and no mark, and exits 1. `--from` says that earlier entries do not matter | `TestUpdateDecidesAgainAndRefusesAShortHistory` in `cmd/kestrel` |
| The Python client took a replayed answer for a fresh lookup | It proves a block fresh with a nonce, and requires the lookup to be as of that block | `test_an_old_history_does_not_pass_for_a_fresh_one` |

**Cost.** A Python lookup takes one more call. On a log whose index is shortened, `kestrel lookup` needs `--from`.

**Still open.** A node of the client's own hospital, or two others together, can leave an entry out: `TestKnownBugOwnNodeCanLeaveAnEntryOutOfALookup`.
Only an authenticated index would show that, and none was tried. A JSON caller gets proof of freshness only if it sends `Head` a nonce and checks the answer, as Python does.
