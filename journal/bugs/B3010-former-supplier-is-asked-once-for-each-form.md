# B3010: a former supplier is asked once for each form, and not once

- Status: open
- Promises: P314
- Tests: forms/former_supplier_is_asked_once_for_each_form.py
- Kind: security
- Symptom: A former supplier is asked once for each form, and not once.

## How it showed

An independent test of the query core and the forms found it at 55954b78. The cause and the suggested fix come from reading the code.

- Steps: ask `upstream`, `quantities`, `recalls` and `screen`. forge drops mill's part. Ask each again. mill's disclosure log has all four queries, with the origin, the asker and the part's rows, though no answer needs mill.
- Cause: `KeptTable` keeps records by shape, and `Guesses` follows each shape's own stale record.
- Fix: when a giver refuses a kept record, forget that subgoal in the asker's other shapes. Or say "once for each kind of query, and each copy".
