# Five limits that had been loosened with no second reader

| Limit | Verdict | Now |
|---|---|---|
| The uplink test, from 2 s to 3 | easier | 2 s. In 40 runs on busy cores the longest wait was 0.5 to 1.2 s |
| A story's timeout, from 2 minutes to 3 | easier | 2 minutes. The fifty replacements keep twice that, which is still easier than it first was: they took 110 s of 120 |
| `TestForks` asked for a double succession only from 1,000 seeds | easier in a plain run | asked of 100 again. It then failed, since chance makes one in a hundred. Some histories now set out to make one, as others do for lost state: 8 of 100 have one, and 69 of 1,000 |
| `newestBodies`, in the stories of custody | as strict, by reading | It waits for `KeepFrom` to pass the object itself. Any rise would do before, and that could come too early or a whole check too late |
| Rule 5 of `outside/` allows a consumer's records | as strict, by reading | It allows them only in a scenario with a consumer, under that consumer's hospital and key. Rule 13 still refuses one that is there twice |

The test of an audit with a profile had a loop, which waited for a node to hear of an anchor. But `consortium anchor` returns only once it has told all five nodes.
The failures had come from receipts that were saved after their client was closed, which has since been fixed. The loop is gone.

## A second reading

An independent check found the rival branch's tests stricter than before, and `TestForks` stricter on a double succession. But the steered histories, about 9%, count towards its floors on forks, which makes those slightly easier.
In `outside/`, it found that one record satisfies promise 76 for all of a hospital's lookups of a patient that name no user, and that 74 allows such a lookup once the gaining entry is sent, and not yet committed.
Both are mended: a lookup out of scope has a user of its own, each lookup needs a record of its own, and the scenario `defaults` lets no `missing` line excuse one. `TestForks` is as it was.
