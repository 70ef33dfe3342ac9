# B283: a finding names another product's supplier

- Status: mended
- Promises: P72
- Tests: AcceptedFindingsTest

The maker's `status` named the first of all its suppliers of that number. See [which supplier a finding names](../where-used-from-above.md#which-supplier-a-finding-names).
