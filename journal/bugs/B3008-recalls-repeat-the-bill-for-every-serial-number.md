# B3008: `recalls` can't finish for some thousands of serial numbers of an ordinary product

- Status: mended
- Promises: P244, P29, P50
- Tests: TraceEdgesTest, forms/recalls_repeat_the_bill_for_every_serial_number.py

## How it showed

An independent test of the query core and the forms found it at 55954b78. The cause and the suggested fix come from reading the code.

- Steps: one product has 300 lines, of which one is traced, and 20,000 shipped serial numbers. The peers hold 41,000 facts, and the answer has 20 rows. With heaps of 2 GiB and no other query, it ends with `deadline` after 30 s, with none of those rows.
  5,000 serial numbers took 26 s and read 1.5 million facts; 10,000 did not finish. With a bill of 3 lines, 20,000 take 2 s. The machine had other work on other cores.
- Cause: `form__content` in `TraceRules` gives each lot all the lines that no input matches. So each lot's record reads, sends and links the whole bill again.
- Fix: let a lot's record have only its inputs and the lines that they match. The rest is one node for each part and set of matched lines, which lots share.

## How it was mended

A lot with over 16 untraced lines now has one edge to a group, which has the rest of the bill and is shared by all lots that trace the same lines. See [the design](../what-a-recall-reads.md), which also has the cost.
