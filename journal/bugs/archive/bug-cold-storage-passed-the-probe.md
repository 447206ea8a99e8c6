# A rule that moves objects to cold storage passed the probe

The probe looked only for a lifecycle rule's expiries. So nodes dropped their entries to a bucket that would move every object to Glacier, where no plain read reaches it.
A rule in a form that the probe did not know had no expiry either, and passed.

The S3 client's own type could not show either: it keeps one transition of a rule, and drops unknown elements. The probe now parses the store's answer itself.

It has a list of the classes that are readable, and not of those that are cold. A wrong refusal makes a store a backup, and names the rule. A wrong pass loses entries.
The price is that a MinIO tier, which has a name of the operator's choosing and is readable, is refused too. The rules were tried against a mock and MinIO, and not at Amazon or Google.
