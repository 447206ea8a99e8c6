# The Kubernetes guide never started the log

**Found by** an independent check of the operator's tools (O11).

**How it showed.** With `join`'s files in a secret and `data_dir` on a new volume, the log had no quorum, and a vouch was refused.

**Cause.** A founder's first seat is in the data folder that `join` makes. The guide left that folder behind.

**Fix.** The guide says how the folder gets to the volume, and where the steps of a recovery can write. The seat cannot go in the secret, since an erased disk would then get it again.

**Cost.** None is known.

**Tests.** The check's own script follows the guide on real processes. No Kubernetes cluster was tried.
