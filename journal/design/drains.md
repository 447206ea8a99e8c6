# Sites and drains

## Sites

An independent check put three of five acceptors in one site with `member replace`. The status said "Healthy", and that site's loss stopped the log.

| Question | Chosen | The other way, and why not |
|---|---|---|
| Whose word is a site? | the node's, in its node info | A field that two hospitals set. It would go stale when a machine moves, and a stale site is a false "healthy". A node that lies about its site can make the log unhealthy, as it can by stopping. If the lie blocks its replacement, revoking it takes its site out of the count |
| Which members count towards three sites? | those that are seated, and spares | All. A replica's site defaults to its hospital, so a log with acceptors at two sites would be unhealthy for good, with no command to mend it |
| Counted before the change, or after? | before | After. Replacing the third site's only node would lift the very rule that should refuse it |
| What may a broken log do? | anything that does not add to the site's lead, and go back to the certified group | Only changes that mend it wholly. Four of five in one site takes two steps, and a mending swap whose newcomer died could never lapse |
