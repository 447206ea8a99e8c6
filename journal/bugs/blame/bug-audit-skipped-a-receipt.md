# Two valid receipts differed, and the audit said "No fork"

**How it showed.** A liar escaped one letter of `format` in a receipt. `verify` accepted it, and `audit` passed over it in a folder without a word.

**Cause.** The audit searched a file's bytes for the format's name. It also took no refusal, no proof, and no receipt whose name did not end in `.json`.

**Fix.** It parses a file as `verify` does, whatever its name, takes refusals and proofs too, and names each file that it passes over.

**Test.** `TestAuditTakesWhateverVerifyAcceptsAndSaysWhatItPassedOver`.

**Cost.** More lines on standard error. A valid proof among the sources now gives exit code 3.
