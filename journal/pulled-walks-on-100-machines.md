# Pulled walks on 100 machines

## The question

One machine has shown what a row costs on 12 nodes, and what a frame costs on 40 nodes that share 8 cores and a loopback. It can't hold 20 million facts a node, nor give each node a core of its own and a real network.
So these are left, and they decide what to mend before full size:

1. What does a frame cost when a node has a hundred neighbours and packets of 1,500 bytes? The model gives 3,200 audits a second at 40 µs, and 1,070 at 100.
2. Which nodes fill first: the busiest origins, as the model says, or the hubs? How many probes miss at 20 million facts a node?
3. What is the form's wait at 40 ms, with and without loss, and how soon are loops learnt?
4. Do all members' portfolios finish when they are asked at once?

[Forty machines did not show the fan-out](full-size.md#400-machines-again-from-60-audits-a-second-to-400) before, so we take 100, with 400 peers and 2 billion facts.
