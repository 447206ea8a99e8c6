# A mutex stopped the virtual clock

CI failed on a commit that had passed three times: `TestNoMessagePassesARefusedOne` hung for thirty minutes under the race detector.

The bridge holds one lock while it sends a message, and sleeps between tries. If the first round of retries began after the first send, it waited for that lock.
`testing/synctest` moves its clock only when every goroutine waits on a channel or a timer, and a `sync.Mutex` is neither. So the sleeper never woke. On a real clock nothing is wrong.

The new tests had been repeated, but without `-race`, which shuffles the order in which goroutines start. With `-race -cpu=1 -count=100`, 64 processes of 64 hung.
With `await.Mutex`, which is a channel, none did. Use it for any lock that is held across a sleep or a call, and repeat new tests with `-race` too.
