# A week with no hands

A trial as a new user found that routine work needed a person. Replaced nodes fired `KestrelNodeDown` and new ones went unscraped. Nothing listed clients' expiry.
A kubelet could not probe, a mounted secret was refused, and only the node had a unit. None of this is about speed, so the options were weighed and not timed.

| Need | Chosen | Passed over, and why |
|---|---|---|
| Waiting for health | `status --wait` polls four times a second, and dials again while no node answers. At the timeout it exits with 75, with `--json` too | Exit 0 with `--json`, as a plain status does: a script would go on to restart the next node |
| Targets | `kestrel targets` writes a file for `file_sd_configs`, only from a status that a quorum answered | `http_sd_configs` at a node: its address is one more that a replacement takes away, and the list would be one node's word |
| Probes | a port of its own, with two paths | `metrics.listen` beyond loopback: metrics name hospitals and their rates. A probe command: it starts a process every few seconds |
| Its setting | `[health]` is written only if set | Always writing it: 0161e2d refuses unknown settings |
| A mounted key | mode 0440, if root owns the file | Any key that a group can read: a user's own file of mode 0640 is a slip, and is still refused |
| Units | one template, and a file with the command for each client | Five units that differ in one line |
| A renewal that forgets `scoped` | a refusal, which gives the rights to name, and `--whole-log` | Keeping `scoped` silently: by hand a key gets just the rights that are named |

The list of certificates has no alarm. The registrar's folder does not know of revocations, so an alarm would ring for good once a retired key expired.
No unit was started under systemd, and no Kubernetes cluster was tried. Keys in a PKCS#11 token were not attempted.
