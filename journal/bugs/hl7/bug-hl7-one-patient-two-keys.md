# One HL7 patient had several keys

**How it showed.** The independent promise check sent three first orders for one patient, each with `ZKC|0`. The identifier was plain, padded with a blank, and written with `\X39\` for a 9. All three got `AA`, and a lookup showed one.

**Cause.** The key is the identifier's bytes, and HL7 has several ways to write one value.

**Fix.** The bridge answers `AE` unless the identifier is in the one plain spelling. To rewrite it would have made the key differ from the message, which other programs read too.

**Test.** `TestAPatientHasOnlyOneKey`, which fails without the fix.

**The same class.** A developer found by reading, and an independent tester on real processes, that an order's number and control code were compared by their bytes too, so a padded cancellation did not keep out its resent order.
A cancellation must not be refused, so those are compared in their plain spelling. Three new cases of `TestAnOrderIsRefusedOnceItsCancellationIsInTheLog` fail without that.

**The first fix was broken** by that tester. It took most of Unicode, where U+FE0F, U+3164 and others do not show, and an accent can be written in two ways. Only printable ASCII is now taken.

A second tester found more spellings of a code or a number: with components, a repetition, a null, or an escaped delimiter. Two more cases cover those.

**Cost.** An engine that pads or spaces identifiers must be set not to, and identifiers with other letters than ASCII's are refused. Case and leading zeros are for the assigning authority to define, so the bridge cannot judge them.
