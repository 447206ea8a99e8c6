# A resend of lines with mixed ends was a conflict

**Found by** an independent check of the command line (Y06).

**How it showed.** The input's first line ended in LF, and the rest in CRLF. The resend that `kestrel append` advised exited 2.

**Cause.** The first line settled the line end for all, and a resend has another first line.

**Fix.** A line whose only carriage return is in a final CRLF always loses it.

**Across an upgrade** the resend of such a file is a conflict (BA11), since 0a5b7b2 stored other bytes for it. No rule for one line can give both.

**Cost.** A payload that ends in its only carriage return needs `--file`.

**Again.** A check of that fix (A05) found that a plain first line still made later HL7 lines lose their last carriage return. Each line is now judged alone. One with other carriage returns keeps one at its end, whatever came before it.

**Test.** `TestALineIsTheSameBehindOneWithAnotherEnd`, `TestAResendOfPartOfAWindowsFileHasTheSameLines`.
