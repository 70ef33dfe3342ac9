# B3012: behind a narrowed export, a used-up budget of guesses stops audits

- Status: open
- Promises: P344, P151
- Tests: forms/billed_parts_are_refused_behind_a_narrowed_export.py
- Kind: operations
- Symptom: Behind a narrowed export, a used-up budget of guesses stops audits.

## How it showed

An independent test of the query core and the forms found it at 55954b78. The cause and the suggested fix come from reading the code.

- Steps: forge exports `source` and `component` only to acme, as the manual advises. One of acme's auditors asks mill for over 5,000 unknown numbers. `upstream`, `quantities` and `portfolio` at acme are then `denied` at mill, for parts that forge's bill leads to. With forge's usual exports they stay complete.
  So one auditor stops all of a member's audits for a day. `screen` and `products` were denied too, and so was an audit of a maker that has itself narrowed those two.
- Cause: `SweepGuard.charge` refuses the origin's own calls for these parts, since `Charges.vouchesFor` knows neither from the walk nor from `BilledParts` that a bill led to them. Where the word is lost was not traced.
- Fix: vouch for every part that another member has given as the answer of a form's walk, also `form__inside`, `form__parts` and `form__lots`, and by whichever way it came.
