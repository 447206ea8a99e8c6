# A thousand members at the peak

## The question for separate machines

A light node and its ten clients take about a quarter of a core while the log is busy, so a thousand need some 250 cores, and one machine cannot answer this:

**Do 1,000 hospitals, each with a light node and ten clients, append 120,000 entries a second with every answer right, through a replacement of two acceptors and the loss of a tenth of their nodes? If not, what gives way first, and at what rate?**
