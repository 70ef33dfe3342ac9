# B1391: an indented bill needs memory for each assembly

- Status: open
- Promises: P99, P118
- Tests: IndentedBillMemoryTest
- Kind: operations
- Symptom: Reading an indented bill takes some memory for each assembly, so `POST /files` can give 413 for one with millions of assemblies.
- Workaround: Use `peerlog sync`, which reads the file in its own process, or give the node more heap.

## How it showed

It was named in the cause of B920, from reading the code. In the test, 10,000 assemblies are charged 0.65 MB, and 100,000 are charged 6.4 MB. At that rate, a heap of 512 MiB has room for about three million.

## Cause

`IndentedBills.finished` keeps, and charges for, a hash of each assembly's lines, to tell whether a repeated sub-assembly is the same. An external sort would need no such memory. That was not tried.
