# B620: a member that guesses part numbers reads a rival's bills

- Status: open
- Promises: P104
- Tests: caveats/guessed_numbers_open_bills.py
- Kind: security
- Symptom: A member that guesses part numbers reads a rival's bills.

## How it showed

A reading of what the documents, the journal and the tests admitted found it at a82eeb51. It needs plain use.

With default rules and its own auditor's token, a rival builds 100,000 numbers in one query, and reads 500 of 500 bills in 1.4 s. Shown in 3 of 3 runs; the control passes. Admitted: README, standard-rules.

## Cause

standard.dl exports `source` and `component` to all. Fix: answer only origins that the maker lists as customers, or that show a buyer's signed ticket for that part. Partial: a budget of unknown numbers for each origin, with an alert.
