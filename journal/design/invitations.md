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
