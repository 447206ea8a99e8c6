# Removing a hospital

## The problem

A hospital's leaving took a replacement for each seat, and two revocations for each key. The log does not know a hospital's clients, so a key that nobody listed went on working.

## Choices

| Choice | Not chosen | Why |
|---|---|---|
| the log records the name | the command revokes each key that the registrar knows | every certificate and pack names its hospital, so no key is missed, even one that is enrolled later |
| a member is revoked once it is not seated | refuse all its nodes at once | that could take a quorum or a last copy. An ordinary revocation also draws a new log key, and is what every cache and roster already watches |
| the command chooses the spares | the block does | no block shows who is up. The status is not healthy until the seats have gone |
| keys are refused before the seats move | refuse the removal while it has seats | its operator could cancel each replacement |
| two other hospitals ask | its own ask counts | some operator is then always left |
| a name with no member takes `--no-nodes` | take any name | a misspelling would be reported as done |

## What is left

A recovery has no change that removes a hospital. If a block that it gives up shows a removal, it revokes the keys that the registrar knows, but for nodes that were still seated.
The command leaves no signed note, as `kestrel revoke` does, so a removal that no surviving disk shows must be repeated.
