# An independent tester tried the fixes for long round trips

The fixes are those for [far writers](../bugs/client/bug-far-writers-fall-behind.md), [a new client](../bugs/consensus/bug-long-round-trips.md) and [bunches of frames](../bugs/status/bug-bunches-blame-a-spare.md).

**One regression, with nothing lost.** An entry that the client holds back is not among those sent, so the client does not see that it waits, and looks for no other packer.
A client that signed for itself lost the acceptors and timed out. Then its hospital's node came back. With a timeout of 15 s, five clients of five timed out once more, and had a receipt after 14 s.
Before the fix they had one after 4 to 5 s. The wait ends at the next timeout, or after 20 s. A trial patch that counts held entries in `oldestWait` brought it back to 5 s.

**No wrong outcome.** Three runs on real processes had 67,000 entries and 59 faults: paused nodes, and a gateway that was killed. Timeouts were 0.1 to 1.2 s, and the clients' round trips up to 2 s.
Writers had links or none, used conditions, resumed in both ways, and sent other bytes under numbers of unknown outcome. No entry was lost or doubled, and no receipt or refusal was false.
In the last two runs, none landed behind another than its writer's last. The first had two cases that its checker could not judge, since it did not know which entries' conditions must fail.
The race detector found nothing in the client.

**Speed.** In the simulator, at round trips of 1.2 and 1.8 s, writers got as much through as before or more, in eleven cases of twelve, counting 2% as even. A writer at its own hospital's node, with a timeout of 0.5 s, got 240 entries through where it had 340. Each case ran once.
With one node paused and the rest starting, a new command ended 2.4 to 4.9 s after their start. Before, it took 2.4 to 3.

**Tests.** `TestWritersKeepTheirPaceThoughEveryTryTimesOut` passed 381 runs of 381, and four with the race detector. Its slower writer took 25 to 37.7 s, and it allows 42. Without the fix it failed 12 runs of 12, at 43 to 56 s.
`TestANewClientConnectsAcrossALongRoundTrip` is stricter than the test that it replaced: the round trips and the 45 s are the same, and it must also append. It and `TestAStreamThatIsStuckKeepsOutNoLateAnswer` each failed 12 runs of 12 without the fixes.

**Not run.** A lying node, and a flooder. By reading, a key that avoids being named averages a quarter of its limit, and could always stay just under the limit unnamed.
