# B2069: the console leaves some things out of sight

- Status: mended
- Promises: P215
- Tests: clients/console_leaves_nothing_out_of_sight.py

A banner with findings omitted the accepted rows. One long name pushed a portfolio's results to the right, its export had the findings and not the table of products, and a list of missing peers showed three with no sign of more.

## Fix

The banner counts accepted rows, and the missing peers. The column of products gives way to the results. A portfolio exports its products and its findings apart.
