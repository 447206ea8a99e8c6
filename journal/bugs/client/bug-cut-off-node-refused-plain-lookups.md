# A node that was cut off refused plain lookups

A lookup that is not fresh needs no quorum (promise 82). Since [answers wait for a second hospital](../../design/covered-answers.md), a replica whose acceptors had stopped gave 503 after 10 s, in two ways.

| When | Cause | Fix |
|---|---|---|
| The key had an entry in the node's last blocks | A read ended at the last covered block, but a lookup was always as of the node's head | After 1 s, it is as of the last covered block. Its mark says so, and a condition on that mark meets the later entry |
| The node had just given the same answer, in 2 of 12 runs of a test | The covered height was worked out anew from the two latest gossiped heads, and so could go back. A head stops counting when its hospital leads | The node remembers the most that was covered in its era |

The second cause was found by reading. With the fix, that test passed 12 of 12 runs.
A lookup that is fresh, or has `as_of`, still fails there, since an earlier answer would not be the one that it asked for.

The test is `TestANodeThatIsCutOffGivesAPlainLookupAsFarAsItHasBeenCovered`. It fails without either fix.
