# A slow store never passed the probe

**Who found it.** An independent check of the operator's tools (Z12).

**How it showed.** A sound store that took 0.8 s over each request was called failing, and was given nothing more.

**Cause.** The marker and the whole probe, about fourteen requests in a row, shared 10 s.

**Fix.** The probe has 40 s of its own.

**Cost.** A store that hangs in the middle of a probe is missed after 40 s, and not 10. One that takes about 3 s over each request still fails.

**Tests.** `TestASlowStorePassesTheProbe`.
