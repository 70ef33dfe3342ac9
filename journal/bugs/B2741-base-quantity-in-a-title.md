# B2741: a base quantity in a bill's title is passed over

- Status: open
- Promises: P157
- Tests: files/base_quantity_in_a_title.py
- Kind: answer
- Symptom: If a bill says `Base quantity,100` above its header, that line is taken for a title, and `quantities` gives totals that are 100 times too large. The reply names the title. No audit changes.
- Workaround: Export the base quantity as a column, and name it in `columns.per`.

## Why it is open

The interface says that a title is taken, and that no meaning is guessed from words. Only its words tell this line from `Plant,1000`, and a title of one field, `Bill for 100 doors`, has no shape at all.
To refuse each title with a number until the mapping names it would mend it. That needs a change to the interface, since such files load today with no mapping.
