# B3900: a customer's load keeps a supplier's own write from being probed

- Status: mended
- Promises: P237
- Tests: ProbesTest, size/customers_load_holds_up_a_writes_probe.py

## How it showed

An independent test used four nodes with one core each. A customer loaded 100,000 assemblies, each with one of a mill's kits. Each kit had 1,000 of the mill's own parts below it.
Two seconds after the customer had sent its probes, the mill closed a loop of 36 parts with one write of six lines. The loop's two other members started no probes of their own, as once their rounds are over.

| | the loop was known after |
|---|---|
| ten small audits a second at the mill, and no load at the customer | 7 and 10 s |
| the load, and no audits | 74 s |
| the load and the audits, in 0.4.0 | 109 s |
| the load and the audits | not within 150 s, when the mill had taken 9,863 steps. The two runs before needed about 48,000 |

So 0.4.0 has it too, and it has become several times as long since probes yield to queries. Meanwhile the mill's node sent no frame of probes at all. The loop's first audit was complete, in 13 hops and not 5 to 7.
The machine was busy, so the times are rough. Where another member of the loop still has a round to come, that finds the loop sooner.

## Cause

`Prober.takeStep` takes a written key only when `waiting` is empty: "others' probes go first". Nothing tells the customer to slow down, and each of its eight rounds fills the queue again, as its daily one does.
While the node serves queries, `Pace` gives the queue a twentieth of a worker, where it had a third, so it is seldom empty.
A link that a write has changed is found by the same step (`follow`, `hasChanged`), so by the code a rerouted loop waits as long. So does another member's write whose probe reaches this node at depth 1, since it queues behind the rounds' probes of that depth.

## Fix

Written keys take turns with all the prober's other steps, and at each depth wide probes go before narrow ones. `aCustomersLoadDoesNotHoldUpTheProbesOfASuppliersWrite` shows it.
Another member's write still waits at a busy supplier behind the wide probes of a load, which are one in 16.
