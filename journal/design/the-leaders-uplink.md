# The leader's uplink

An independent check had sixteen hospitals write 12 Mbit/s. The leader sent 76, and with an uplink of 50, hospitals stalled for seconds.

**The guess was wrong.** It blamed the proofs. But under 2 MB/s the log counted as quiet, so every body rode in its block, and the leader sent it six times.

The longest wait is that of `TestAFullUplinkAtTheLeaderStallsNoHospital`, in which 0.8 MB/s begins at once, and the leader can send 1 MB/s.

| Change | Why | Longest wait |
|---|---|--:|
| none | | 5.3 s |
| 1 alone: quiet ends at 0.25 MB/s | | 5.5 s |
| 2 alone: about three packs, and eight blocks, in the time that an answer takes | their number fell only as the root of the wait | 3.7 s |
| 1 and 2 | | **12.6 s** |
| and 3: a backlog of 16 KiB ends the quiet | a full link lists little, which looked quiet, which kept it full | 3.2 s |
| and 4: a pack rides only if at most three are on their way | word that the quiet was over waited in the full link's queue | 0.7 to 1.1 s |

Changes 1 and 2 already passed the check's script, so only the thinner link showed the need for 3 and 4. Change 2 costs nothing on the virtual bed: 42.9 ms against 43.8, and 78.1 against 78.0 when noisy.
On real processes, the script's longest gap is 0.1 s at 20 Mbit/s too, with 1,250 entries a second.

**What is left.** With no cap, the leader still sends 38 Mbit/s for 1,300 a second. Each small pack's header goes to six acceptors, and its proof to the packer.
That buys short waits, and shrinks by itself when the link is short. The leader still proves every pack, so that no append depends on its watcher.
Between 0.25 and 2 MB/s an append now pays for its holders' sync.
At 470 entries a second on real processes, one run each, the leader's 52 Mbit/s became 25, and the seven acceptors' 2.29 cores became 2.55.

The backlog after a lost quorum is still sent more than once: 1.86 times, with changes 1 and 2, against a bound of 1.4.
