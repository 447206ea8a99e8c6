# Bugs: status

The status, and operators' commands. These causes recur:

- **One node's word, or a stale one, stood for the cluster's.**
- **"Unknown" was read as "well" or as "done".**
- **An honest node's burst of messages looked like a flood.**

## Pages

- [A cancelled replacement was carried out](bug-cancel-recorded-nothing.md)
- [A client that had met a fork gave the live branch's status](bug-forked-client-gave-a-branchs-status.md)
- [A hung disk counted as a seat](bug-hung-disk-counts.md)
- [A leader's false time reordered the record of actions](bug-action-with-a-false-time.md)
- [A lying leader could hide that a member lacked history](bug-leader-hid-a-short-copy.md)
- [A node advised shutting out its own key](bug-node-named-its-own-key.md)
- [A vouch was dated before the outage that it ended](bug-vouch-dated-too-early.md)
- [Across long round trips, the status advised shutting out an honest spare](bug-bunches-blame-a-spare.md)
- [After a pause, the status advised shutting out an honest spare](bug-pause-blames-a-spare.md)
- [An operator's command outlasted its timeout](bug-command-outlasted-its-timeout.md)
- [An operator's command waited for a node that had left](bug-command-waits-for-a-leaver.md)
- [Any node could tell a leaderless member that it was released](bug-rumour-of-release.md)
- [`kestrel actions` left out old vouches and did not say so](bug-actions-left-out-vouches.md)
- [`kestrel scope` reported a period that was not in force](bug-scope-done-at-stale-nodes.md)
- [`member replace` said that a dead newcomer had taken over](bug-replace-said-a-dead-newcomer-took-over.md)
- [Nodes that were behind could call a waiver done](bug-waiver-done-at-stale-nodes.md)
- [One quick node kept `kestrel vouch` from hearing the candidate](bug-quick-node-defeats-vouch.md)
- [`revoke --node` skipped its guard, and ended the log](bug-revoke-without-its-guard.md)
- [The status advised a replacement that the log refused](bug-advised-spare-was-refused.md)
- [The status advised shutting out an honest node](bug-honest-node-called-noisy.md)
- [The status did not see a cut link between two followers](bug-status-missed-a-cut-between-followers.md)
- [The status had a fork and a conviction on two keys' word](bug-status-convicted-without-proof.md)
- [The status said "healthy" beside an archive's lost blocks](bug-healthy-beside-lost-blocks.md)
- [The status said healthy while only memory linked the blocks before a gap](bug-healthy-on-headers-in-memory.md)
- [The status was the quickest node's word](bug-status-was-one-nodes-word.md)
- [With `--node`, one node could call an operator's command done, and keep it](bug-named-node-keeps-a-command.md)
- [The status was never healthy once a replica was a matchmaker](bug-replica-as-matchmaker.md)
- [A leader could have the status advise replacing a sound node](bug-status-blamed-a-sound-node.md)
