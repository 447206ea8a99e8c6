# A closed pipe killed `kestrel append` before it said how to go on

**How it showed.** An independent tester of the clients closed the command's output, or sent it SIGHUP, as a lost terminal does. It died with over 15,000 lines in the log that it had not reported.
It had not named its writer, so they could not be sent again safely (promise 13).

**Cause.** Only SIGINT and SIGTERM were handled.

**Fix.** SIGHUP ends the command as they do, unless it runs under `nohup`. A write to a closed pipe fails like any other. In both cases it says which line to go on from, and with which flags.

**Test.** `TestAppendIsNotKilledByAClosedOutputOrALostTerminal`, which fails without the fix. The tester's script passes too.

**Cost.** None. A command that is killed outright, or whose standard error is gone too, can say nothing. A script that may have to resend should give `--writer`, as the help says.
