# A hidden second message was stored under the first patient

**Found by** an earlier check of the bridge's rules, and shown on real processes (K44).

**How it showed.** It was indented, and had other delimiters. The frame got one `AA`.

**Cause.** Only the standard encoding characters were sought.

**Fix.** `MSH` before four different marks of punctuation gets `AE`, and so does an indented `MSH` or second `PID`.

**Not chosen.** Refusing each `MSH` before a delimiter would shut out a facility of that name.

**Cost.** None.

**Test.** `TestAMessageThatHidesAnotherIsRefused`.
