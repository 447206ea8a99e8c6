# What forged, stolen and old invitations could do

An independent check attacked [invitations](../design/invitations.md) as a stranger, and as the holder of an open, a used and an old one.
Each attack below worked, and is now a test in `internal/tools/setup/attack_test.go`.
None changed the name, hospital or addresses that the registrar's description gives, and none got past the registrar's pinned key without a forged invitation or a stolen folder.

| Attack | Why it worked | Now |
|---|---|---|
| A forged renewal replaced a member's genesis and root certificate | `join` compared only the recovery key, which is public | The root key signs for the registrar's key, and `join` checks that against the genesis that it has. It never replaces a genesis |
| After `--new-root`, the thief of the old folder had the new root key enrol it as an operator, and could still pose as the registrar | The registrar's key and the invitations' secrets outlived the root key | The registrar's key is derived from the root key, and an invitation for another key gets a new secret |
| A node's key became an operator's too, at another hospital | A name had one key, but a key could have many names | Enrolling refuses that, by hand too |
| An invitation was closed with nothing enrolled, and a renewal was taken with a copy of the request | The secret was all that a call needed | Each call proves the member's key in TLS, and only a key that was sent its files can close |
| A renewal certified a second P-256 key | Only the Ed25519 key was compared | The twin must be the same |
| A forgotten registrar granted its old rights to a newer, lesser invitation | It took the secret from the file, and the rights from memory | It takes only secrets that it issued |
| The root key stayed on the network for good, if one invitation was withdrawn or expired | The registrar waited for a member that could not come | It ends when no invitation is open |
| A stranger took 1.9 GB with 400 connections, and kept a member out with 5,000 | Connections were unbounded, and each held 250 HTTP/2 calls | 512 connections, with one call each. The same floods took 126 MB, and the member joined. 5,000 unfinished calls took 204 MB |

The floods ran on loopback, with the registrar limited to 4,096 open files.

## Options

These were only reasoned about.

- **Checking the issued files, and not the registrar.** A forger can send the true certificates, which are public, with a profile of its own. The profile is unsigned, and names the genesis to trust.
- **Deleting the registrar's key and the invitations in a recovery.** That is one more step that a crash can cut short. Deriving the key removes a secret file instead.
- **An index of enrolled keys.** Reading every certificate takes 4 ms for 300 names (measured), and needs no second record to keep true.

## What is left

A new machine has nothing to check its invitation against. [The threat model](../../docs/design/threat-model.md#invitations) lists that and the other limits.
