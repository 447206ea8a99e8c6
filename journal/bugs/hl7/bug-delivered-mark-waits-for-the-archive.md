# An order on a delivered mark waits for the archive

**Found by** an independent check of the bridges (B21). It is open, and the check's script still shows it.

**How it shows.** The archive is away, and another hospital has an archived message on the patient. The order gets `AR` until the archive is back. Nothing is lost.

**Cause.** A delivered mark covers only HL7 messages, and with a scoped key only those that the hospital is owed. An acceptor has no digest of another hospital's pack that it was not sent.
And a node that is not scoped gives a scoped key no digest of another hospital's entry, since only the outline shows whether it is owed.

**Tried.** The digests' reader fetched every body, and not only its own hospital's. The script's key for the whole log then got `AA`, and its scoped key still `AR`.
It was not kept. By reading, each such node would fetch the whole log, and a new one the whole archive. One that is behind when the archive goes would then make no digests for its own hospital, and plain orders would wait too.

**What a fix needs.** The index must keep, for each entry, whether it is HL7 and who is owed it. That is a new stored format.

**Test.** `TestKnownBugADeliveredMarkNeedsTheArchiveForAnUndigestedEntry`. Only the script shows the scoped case.
