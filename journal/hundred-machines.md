# Twins, full visits and kept tables on 100 machines

## The questions

These were written before the machines were borrowed. [At full size](where-the-time-goes.md), about ten full one-core suppliers bounded both the rate and the night.

1. With [twins](twins.md), are the largest one-core suppliers still full while others rest? What bounds the rate then?
2. Does [the first night](first-night.md) finish beside audits, and do pings, mappings and small visits still fill its suppliers?
3. What do [kept tables](kept-tables.md) save on the next night and by day, where a packet costs more than a row?
4. What does a pause of the busiest node cost at that load?

One machine has no slow hosts and no tunnel, and keeps its facts in memory. A hundred is about the least at which an audit's visits seldom share a node and each machine still has a full-size peer.
