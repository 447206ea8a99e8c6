# The status said "healthy" beside an archive's lost blocks

**How it showed.** For a moment after an archive came back, the status was healthy and listed one of the archive's problems.

**Cause.** Health went by a flag that the archiver sets at each of its steps. The sentences were copied once a second. So either could be ahead of the other.

**Fix.** A heartbeat that carries a sentence about the archive also says that the archive is at fault.

**Test.** `TestTheStatusIsNotHealthyWhileItListsAProblemOfTheArchive`, in `internal/lab/sim`.

**Cost.** The cluster is called healthy up to a second later.
