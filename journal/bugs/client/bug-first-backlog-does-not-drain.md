# On a narrow uplink, a load's first backlog may not drain

**Open.** It makes `TestStories` of the whole nodes fail now and then, in CI too.

**Found by** the story `narrow-uplink`.

**How it shows.** "Waited 20s for the backlog of the start to drain". Side by side on one busy machine, that ended 7 runs of 118 at 0a5b7b2, and 5 of 119 at 37342f3e.

**Cause.** Not traced. No fix has been tried, and the story is unchanged.

**Test.** `go test ./internal/lab/sim/whole -run 'TestStories/narrow-uplink$' -count 60 -timeout 1h`.
