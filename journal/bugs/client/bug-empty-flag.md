# An empty flag passed for one that was left out

**How it showed.** An independent tester of the clients gave flags a variable that was not set. `kestrel append --writer ""` made a new writer each time, so a resend doubled an order.
`kestrel read --key ""` printed every patient's orders. Both exited with 0, which broke promises 13, 49 and 54. By reading, `consortium recover --archive ""` would have gone on with no archive.

**Cause.** An empty string stood for "not given". [The empty mark](bug-empty-mark.md) had been fixed alone, and not its class.

**Fix.** Every command of `kestrel` refuses a flag whose value or list is empty, with exit code 2.

**Test.** `TestAnEmptyFlagDoesNotPassForOneThatWasLeftOut`, which fails without the fix. The tester's script now stops at that refusal.

**Cost.** A script that meant "none" by an empty value must leave the flag out. In the API and the libraries an empty key still means no key, as their documents say.
