# Thirty replacements and thirty shams, with sixty hospitals

## The questions

Each was written down before its cluster was started. Sixty hospitals with their clients, nine seats, five sources and two stores need over 100 busy cores,
and [eight hospitals already fill one machine](the-usual-run-sealed.md). So only separate machines can answer these:

1. With sixty light nodes, a sealed archive in two stores and the pharmacies' checks, at 120,000 appends a second: can thirty replacements be told from thirty shams, and where does the time go?
2. Do two newcomers copy 5 GB at the peak within the floor, and how long would 1 TB take?
3. What do etcd's writers feel on the same machines, with the same delays and replacements, at a rate that both carry?
4. With sixty hospitals, what does the loss of the leader's site cost the others, and does the log hold 1.5 times the peak through a replacement?

The slots are 20 s long, after a warm-up of 30 s. [The rule for a noisy slot](../../docs/reference/performance.md#telling-a-replacement-from-noise) is the one in the code, unchanged, and every slot will be published.
A short run comes first, to see whether light nodes carry the load. It is reported too.
