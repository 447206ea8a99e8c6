# Protocol version 7

**Partly superseded** by [two stores](two-stores.md): checks and the scrub's cursors end when the log lists its stores.

One version carries every change to what nodes agree on, so that a consortium switches once. This page has the reasons for its fields.

## A new log begins at 7

Genesis is a format that clients verify, so it cannot gain a field. There were three ways round that.

| Way | Why not |
|---|---|
| `dev up` and `consortium` ask for the switch themselves | it takes two hospitals' operators, and a founder would forget |
| a control record, allowed while the log has no entry | it races with the first append |
| block 1 names the version | chosen |

Every block already begins with the version, so this adds no bytes. The first leader names the latest that all the founders whom it has heard have.
A founder that had never started counted as running the first program, and so could not be named in a replacement. Now only a member's signed word makes it outdated.

A node that had started from a snapshot of version 6 had zeros for the new fields, where one that replayed the log had their first values. They disagreed at the first checkpoint after the switch.
The simulator's `TestTheSwitchCanComeInAStorm` found that in 2 of its first 25 histories.

## A liar's unsure round

A liar could open a round on too few sure answers, yield to itself, and get honest votes in the round above ([the quorum rule](old-disks-wait.md#what-is-left)).
The first plan had acceptors walk down the uncertified charters, and candidates pass over tips on an unsure line. That is two mechanisms, and the second is needed only because honest nodes held the liar's block and named it in their promises.
So a node now refuses the block. Its children then have no parent, and a tip that cannot be fetched is already dropped. It is one check.

At version 6 the block must still be held, since acceptors of `0161e2d` may have certified it.

## Custody is one deed

The design asked for a checked height, `EvidenceFrom`, a scrub's cursor and declared gaps. Each is a fact about a run of old blocks that a majority has to witness, so they are one deed, `Attest`, with a *finding*.
The leader suggests its own findings, and an acceptor signs if its own cover them. Heartbeats carry none of it. A leader that suggests nothing holds up drops, as it can by suggesting no trim.

One checked height would not do. Acceptors and replicas with the same `retain_bytes` drop a block hours apart, and a check must be fresh for each.
So the state has up to 256 dated runs. A date is a height, since clocks may differ by a day. To make room, neighbours of about the same age are joined under the older date.

Damage is recorded too. Otherwise the cursor would pass it, and it would be forgotten when the acceptors that found it were replaced.

A sealed object has 8,192 headers, and not a page of 65,536. A newcomer owes up to one object's worth, and a page takes 4 s to verify, which would make a release's time vary by that much with the log's height.
8,192 is also the most that an object's name may claim, so listing and the bucket's policy needed no change.

## Heartbeats

A heartbeat gains `Facts` at its end. The sentence that the leader used to parse is made and read only at version 6, in `links6.go`.

## Requests lapse

A round seats the certified groups or exactly the wanted ones, so one dead newcomer held up every later change. Seating part of what is wanted would let a leader pick its own groups, and would break the rule that no mixture gives a hospital a majority.
So the dead newcomer's part is undone instead, by a deed. One short timeout for all would undo the request of an operator who starts the machine a minute later, so the short one runs only while another change is ready.

The count for newcomers that only seem ready first began afresh at each break. It never ran out, since acceptors depose a leader that seats no one, and each election is a break. It now adds up.

A repeated `member replace` confirmed its newcomer too, which had a waiting request to replace that newcomer refused. The ledger's cure was for the command to ask again. That would also undo a confirmation that was meant, so the repeat now confirms only its leavers.

## More hospitals

The bound rises from 256 to 1,024, and the state's bound with it. Each hospital keeps its room for 160,000 writers, so the worst state is four times as large. A hospital's turn to settle its rows already came once in 1,024 blocks.

## Designed, and not built

- **Scopes.** That a key is scoped goes in its enrolment, and `Admit` refuses one before the switch. The membership gains one number, the days that a scope lasts, which two hospitals' operators set as they do the version.
- **Expiry in steps.** Each 20,000 new writers have a hospital's table rewritten. Marking rows as expired, to drop them at the next merge, only moves that work, since the merge comes as often.
  Shards by hash would bound it, but a writer can choose ids that fall in one shard, and push out its hospital's latest writers. Runs in order of age need a filter for each run, and a second table beside that of version 6.
