# An operator's command waited for a node that had left

**How it showed.** `TestAddedNodesCarryOnWhenTheFoundersAreErased` failed once under the race detector. With one acceptor, a replacement waited until its time ran out:
"too few acceptors answered", naming the erased founder.

**Cause.** A new client may at first take a leaver for seated, and so need two answers. It counted the answers only when one came.
The only acceptor had answered already, so nothing counted them again once the client knew better.

**Fix.** It counts them again at each failure of another node, both for the log's height and for the outcome.

**Test.** `TestACommandDoesNotWaitForANodeThatHasLeft` forces it. It also showed that the first fix counted again only if the last report was "done",
so a command still waited if the leaver had reported after the acceptor.

**An independent check** saw that test's last case fail without its fix. It also found that when the client came to need only one word, that could be a leaver's:
a liar that had left called a revocation done. The one word must now be a seated node's or a newcomer's, for a refusal too (`TestANodeThatHasLeftCannotCallACommandDone`).
A second check saw that test fail without its fix. By reading, and by real clusters that replace, grow and shrink, it found no command that the fix leaves waiting.

**Cost.** None.
