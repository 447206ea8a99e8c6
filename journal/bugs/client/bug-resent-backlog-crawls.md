# A resent backlog went in one entry at a time

**How it showed.** In the [fourth check from outside](../../checks/promise-check-4.md), one hospital's appends waited up to 90 s. For a minute, whenever the other hospitals got on, each of its writers got one receipt in each round trip.
Three more hospitals crawled in the same way for a shorter time. Their writers had resumed by number, with no link, after timeouts.

**Cause.** A packer queues a writer's entries by sequence number, whatever their stream. When two tries at a backlog had both come back unused, their copies alternated, even if the first try's stream was closed.
With no link, an entry goes in one run with the one before it on its stream, or waits for that one's answer. Each copy ended the other's run, so each round trip moved one entry. That outlasted whatever had caused the resend.

**Fix.** A run with no link passes over another stream's copies, which keep their place for the next run (`internal/packer/chain.go`). What ties an entry to the one before it is unchanged.

**Test.** `TestTwoCopiesOfABacklogWithNoLinksDoNotGoOneEntryAtATime`. Without the fix, 64 entries take 65 packs or more. That this was the cause in the check is inferred, from the rate.

**Cost.** None is known.

**An independent check** could not break it. In 600 random runs, up to five streams sent up to three lives of one writer, mostly with no links, while packs were delayed and streams closed.
Each receipt was for the right position, and the log was always the start of one life. With the wait for an earlier entry taken out, two of the runs mixed lives.

A second check saw the test fail without the fix, and by reading found no entry that it could reorder or starve.
