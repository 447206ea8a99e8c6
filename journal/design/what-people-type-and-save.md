# What people type and save

## The problem

An independent user, and scripts made from other projects' bug reports, found commands that misread ordinary input and exited with 0.
A receipt that Windows had saved was "NOT VALID". `append` put shifted bytes, or an entry for each line of one JSON order, in the log for good.
A mistyped `--hospital` matched nothing. Of two `--key` flags only the last counted. `bench` left 50,000 made-up orders in a real log.

## Text

One package, `internal/textfile`, converts text that has a byte order mark, with one library call. Every file that a person may save goes through it.
The decoder waits for three bytes, which would have held up a first line of one letter on a pipe, so input that cannot begin with a mark passes it by.
An independent check then sent UTF-32, and UTF-16 with no mark. Those are refused by name.

For the line ends of `append`:

| Option | Against |
|---|---|
| keep every carriage return, as the first release did | each order from Windows ends in a stray byte, and a blank last line becomes an entry |
| drop it from every line | an HL7 message on a line loses its last segment's end, and a released test of mixed lines fails |
| **the first line decides**: it ends in CRLF, and has no other carriage return | a file that mixes line ends keeps some |

`--file` takes exact bytes.

## An unknown hospital

The log keeps no list of hospitals. The members' hospitals are known, but one whose clients sign for themselves has no member.

| Option | Against |
|---|---|
| refuse any name that no member has | built first. It broke a documented use, which `TestFilteredRead` showed |
| search the whole log for the name | a typing mistake would cost a read of years |
| **members, then the last 10,000 entries, then a flag** | a quiet hospital with no node needs the flag |

## Two values for one flag

Every flag whose value is a name refuses a second, different one. Numbers and times still take the last, since wrappers override a default `--timeout` in that way.
So `--from 1 --from 2` reads from 2.

## Sorting what was left

After the fixes, six cases were left that could mislead. One was fixed: the commands saved a receipt that lacked a charter.
Three are limits in the threat model: a mark beyond the log's end, bridges with unequal flags, and a superseded block that nothing proves committed.
One is a step of the changelog: going back to the first release after a recovery.

The sixth is open, with a test: a liar can build on an unsure round of its own. The cure that was thought through has acceptors check every uncertified round beneath the one that they vote in,
and candidates pass over tips on such a line unless a majority holds them. It was not built. While any node of the first release may have voted in such a round, it can stop the log,
and the simulator cannot play two releases. From a new protocol version on, no honest node has.
