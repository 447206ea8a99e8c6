# Where does the time go, at full size?

## The question

Sixty hospitals have never run with two stores, and the last ten minutes with sixteen left their worst second, of 2,097 ms, [untraced](roots-and-witness-on-machines.md).
Sixty hospitals with their clients, nine seats and two stores need about 150 busy cores, so one machine leaves this open:

**With sixty hospitals at 120,000 appends a second, and two of seven acceptors replaced, in which stage and at which machine do the typical append and the slowest 1% wait, and how far is that from the limit?**

Sixteen hospitals are enough for two further questions, since those turn on the busiest hospital and the acceptors:

- When the leader's site is cut off, how long is the others' longest gap, and how soon are the busiest hospital's waits normal?
- Does the log hold 1.5 times the peak for two minutes, through a replacement?
