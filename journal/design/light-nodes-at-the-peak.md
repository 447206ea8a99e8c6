# Sixty light nodes at the peak

## The question for separate machines

[The first run](where-the-time-goes.md#sixty-light-nodes) fell a minute behind. Do five replicas feed sixty light nodes once each opens a pack only once, and if not, what do their streams wait for?
The peak with sixty hospitals takes 85 cores, and the fault is one of many streams at one source, so neither one machine nor sixteen hospitals can say.

They did not: the streams waited for bodies, one fetch a page. The second question is whether wide pages mend that, and how much of what is left comes from replicas of four cores, so the same cluster also runs with replicas of eight.
