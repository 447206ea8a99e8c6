# A leader refused an honest heartbeat for node info that it had only proposed

**Found by** the simulator: seed 21 of `TestTheSwitchCanComeInAStorm`, once other fixes had moved its histories.

**How it showed.** Just after a node's restart, the leader refused its heartbeat with "the log has later node info".

**Cause.** A heartbeat with superseded node info is no error, since its node will sign again. That excuse went by the committed members, and the admission by the proposed ones.

**Fix.** Both go by the proposed ones.

**Test.** That seed.
