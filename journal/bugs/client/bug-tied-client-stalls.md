# A client that was tied to an acceptor with no leader stalled

**How it showed.** With `--node` at another hospital's acceptor, appends waited for as long as that acceptor's link to the leader was cut, though it reached the other acceptors.

**Cause.** Such a client signs its own packs, and has one stream. The acceptor learns that a pack is listed only from the leader.

**Fix.** The client says that it is tied. After 3 s with no leader the acceptor ends the stream, and joins the next one to another acceptor, as a replica does.
It ends that one when it hears a leader again. Other clients' streams are left alone, since they reach the other acceptors themselves, and every election would move them all.

**Test.** `TestAClientTiedToAnotherHospitalsAcceptorAppendsThoughThatHearsNoLeader`, in `internal/lab/sim/whole`. It fails without the fix.

**Cost.** One new header. While no acceptor has a leader, a tied client connects again every few seconds.

**An independent check** saw the test fail without the header, and pass twenty times with it. By reading, it found no gain for a key that sends the header falsely:
only an acceptor with no leader passes a stream on, under the same limits and checks as a replica's, and a stream that was passed on is not passed on again.
