# A writer stopped while the live acceptors were all one hospital's

**Who found it.** An independent check of the clients (D61).

**How it showed.** Two of three acceptors were one hospital's, and the third died. The log went on, but a Python writer got no append through after 32,767. The Go client had the same end at 64 MiB of commits.

**Cause.** A client keeps each commit until two hospitals confirm it, and believed no more once it was full. Go let a commit stand only for its parent.

**Fix.** In a large set, a commit stands for any ancestor that a descent links it to. If the ancestor is not in the log, neither is that commit. A descent is hashes, so one hospital's node can give it. A commit of another branch is linked to nothing, and stays.

**Rejected.** Setting full bundles aside on disk, which has no bound, and would never have them checked.

**Cost.** After a fork in such a time, the client's folder shows fewer of the blocks that it saw.

**Tests.** `TestASetStaysSmallWhileNoSecondHospitalConfirms` and `test_a_writer_goes_on_while_only_one_hospital_confirms`.
