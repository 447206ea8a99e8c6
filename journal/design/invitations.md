# A consortium is set up from one file, by invitation

An independent check followed the deployment guide, and counted. Seven acceptors took 37 commands, and a small consortium 97: fifteen nodes and five clients.
Each member's name, hospital, rights and settings were typed on two machines, and nothing said who the consortium was. One acceptor whose command lacked `--archive` was a fault of its own.

Keys must be made where they are used, and genesis names the first acceptors' keys. So something must go from each machine to the registrar, and come back. The choice is who carries it.
The counts include starting each node, and each copy of a file. The first and last rows were run, and the others only reasoned about.

| Option | Seven acceptors | The small consortium | Why not, or why |
|---|--:|--:|---|
| By hand, as before | 37 | 97 | Kept, for a registrar that is on no network |
| One file, from which the registrar makes every folder | 15 | 36 | The keys would leave the registrar, who could then sign as any node |
| One file, and one command that enrols a folder of requests | 37 | 97 | The file must first be copied to each machine, which undoes the saving |
| One file, and a tool that logs in to each machine | 2 | 2 | No hospital lets another log in, and that would reach the keys |
| **One file, and an invitation for each machine** | **23** | **57** | Built. Without the copies, 16 and 37: two at the registrar's, two for a node, and one for a client |

## What it costs

The registrar holds the root key, and now listens on a port. So it does so only until those invited have joined, with a TLS key of its own ([since derived from the root key](../checks/invitations-attacked.md)), and it parses no request before it has checked the invitation's secret.
The recovery key is made by an earlier command, so that it can be moved offline first.

An invitation is a secret, and a request was not. One that is stolen enrols one key, with the hospital, rights and addresses that the registrar's file gives that name.
The theft shows, because the true owner's `join` is then refused. A stranger can tie up the port, which only delays joining.

The file is not reconciled with the running log. A line that is removed revokes nothing, and a changed role replaces no one: those take an operator's signature, which the registrar does not have.

## In detail, at protocol version 9

### What an invitation can and cannot do

While `kestrel consortium invite` runs, the machine with the root key listens on a port. It ends once every invitation is used, withdrawn or expired, so within a week.
It answers with a key of its own, which the root key endorses. It parses a stranger's TLS and HTTP, but no request.

- **A new folder believes its invitation.** Whoever can replace the invitation on its way chooses that machine's root key, genesis and `node.toml`.
  Only comparing the log's id with another hospital's shows that.
- **A folder that has joined believes its genesis.** It takes a renewal only from a root key that genesis or a recovery names, and never goes back to an earlier root key.
  That key's holder can still rewrite the folder's certificates and profile, but not `genesis.json`.
- **A stolen invitation enrols the thief's key**, if the name has none yet. If that is a first acceptor's name, genesis will name the thief. The owner's `join` is then refused.
  Once a name has a key, its invitations are of no use without that key.
- **A key has one name.** A request does not prove that its sender holds the P-256 twin, so a member can have another's public twin certified under its own name, if that is not enrolled yet. It cannot use that certificate.
- **A new root key ends every invitation.** The old key's thief can still answer for an old invitation, so members must discard those.
- **Strangers can delay joining.** They hold 512 connections at most, and the oldest makes room for a new one. Their rate is not bounded, so a fast flood turns members out too.
  A first acceptor that does not join holds up genesis.
