# A repeated `member add` kept its dead newcomer from lapsing

**Found by** an independent check of replacements and revocations (M04).

**How it showed.** While a script repeated the command, as exit code 75 asks, another replacement waited for 100 s.

**Cause.** A repeat confirms its newcomer, and the acceptors took that for a new request and counted from zero.

**Fix.** They count again only if the newcomer has been without its roles. The other replacement took 16 s.

**Tests.** `TestRepeatingAnAddDoesNotPutOffItsLapse`.
