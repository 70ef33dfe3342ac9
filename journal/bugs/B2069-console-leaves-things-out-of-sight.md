# B2069: the console leaves some things out of sight

- Status: open
- Promises: P215
- Tests: none
- Kind: operations
- Symptom: A banner with findings omits the accepted rows. One long name pushes a portfolio's results to the right, its Export CSV has the findings and not the table of products, and a list of missing peers shows three with no sign of more.
- Workaround: Scroll the table and the list.

It was seen on real nodes. It has no test yet, since each part is a choice of layout.
