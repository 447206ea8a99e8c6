# A light node's folder gave no orphans

[An independent check](../../checks/old-bugs-before-release.md#with-outlines-off) left twenty acknowledged orders only at a light node, and restored the log.
`kestrel orphans` listed none, since it read blocks, and a light node has only headers and receipts. Once it was started, the node also deleted the orders, as it cut its store back to the base.

## The fix

- `orphans` reads the store from the top down, and takes the verified receipts of each block that is not known to be kept. It changes nothing. The node must be stopped, as for any folder.
- Every cut first copies its entries to a small store in `cut-entries/`, which `orphans` reads too. If the copy fails, the cut is not made, and reads are passed on.

| Option | Verdict |
|---|---|
| Set aside only when a later era is known | Not built. A node that starts after a crash cuts the blocks above its last witness before it hears of any era, and a recovery may have given up just those |
| Set aside every cut, and delete a copy once the store has the very same blocks again | Chosen. An ordinary restart leaves nothing behind |
| A JSON receipt for each entry | Not built. It needs a sync and a lineage for each |

A first version took receipts only, and then called the empty blocks between them missing. It now counts the store's headers too.

## What is left

- A recovery keeps no block by a light node's folder, which has no outlines. Its entries are listed, and are sent again.
- `recover --disowned-in` copies nothing from a light node's folder. Give that folder itself to `orphans`.
- A light node syncs its store every ten seconds, so a power loss there can take the last entries that it served.
