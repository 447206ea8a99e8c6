# A certificate with a byte order mark was refused

**Found by** a check of files as people save them.

**How it showed.** The error named neither the file nor the cause.

**Cause.** `kestrel consume` and the bridges did not read all of their PEM files through `textfile`.

**Fix.** They do, and an error names the files.

**Cost.** None.

**Test.** `TestTLSFilesMayHaveAByteOrderMark`.
