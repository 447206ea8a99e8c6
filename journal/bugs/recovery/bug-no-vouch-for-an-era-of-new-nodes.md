# No vouch reached an era of new nodes

**Found by** an independent check of the operator's tools (O16).

**How it showed.** An era named three newly enrolled nodes, and one did not start. The others asked for a vouch, and `kestrel vouch` said that no candidate was waiting.

**Cause.** A client uses only addresses that their nodes have signed. A recovery admits a new node with the registrar's word for its address, and the node can replace that only once the log goes on.

**Fix.** A vouch also asks each node that the operator has named and the directory lacks, at the address that the lists give. Only that node can answer there.

**What was tried, and what is left.** The first guess was that the vouch asked only nodes with a role. Asking the named ones too changed nothing, since the directory did not have them. `kestrel status` still cannot reach such nodes before the era's first commit; their logs ask for the vouch.

**Cost.** None is known.

**Tests.** `TestAVouchBeginsAnEraOfNewNodesOfWhichOneIsAway`.
