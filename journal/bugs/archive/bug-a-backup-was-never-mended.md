# An archive that is only a backup was never mended

**Who found it.** An independent check of storage (S05).

**How it showed.** Such a store went back to an earlier copy. After 90 s it still had the gap, though every node held the entries, and the status said `Healthy`.

**Cause.** The scrub goes over what the log has left to the archive, which for a backup is nothing. The listing that follows a backup never looked back.

**Fix.** Each acceptor scrubs and mends all that has been copied to a backup, by itself, with the code of protocol version 6.

**Cost.** The acceptors read a backup at up to 2 MiB/s between them.

**Tests.** `TestABackupIsMended`, with a lost segment and with rot.
