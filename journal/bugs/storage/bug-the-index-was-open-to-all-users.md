# The index of patients was open to all users of the machine

**Who found it.** An independent check of the operator's tools (O14).

**How it showed.** In a `data_dir` that is a mount point with mode 755, another user read the index: hashes of patients' ids, with their positions.

**Cause.** Pebble made the folder, with mode 755.

**Fix.** The node makes it with mode 700, and closes one that exists.

**Cost.** None.

**Tests.** `TestTheIndexIsClosedToOtherUsers`.
