# Row counts: a manifest, or a closing line

## The problem

A file that is cut between two lines has the bytes of a true removal ([B610](bugs/B610-export-cut-short.md)). Three guards looked for signs of a cut, and a loss of 2 lines in 90 passed them all.
Only the exporter knows how many rows it wrote.

## The decision

- **The manifest is a third table of the mapping,** beside `vendors` and `parts`. So it needed no new part in `POST /files`, and no change to Python or the console. Its columns can be renamed, and its lines skipped, as any table's can.
- **One among the files outranks one beside the mapping.** It is exported with them, and `erp/*.csv` should find tonight's.
- **Every file of a relation must be listed.** A manifest that is cut is then refused too. The mapping's own tables are kept by hand, so they are counted only if listed.
- **`sync` needs every listed file.** A missing `bom-2.csv` is a cut of another kind. `load` removes nothing, so it only says so.
- **A row is what the exporter would count:** each line below the header with something in it, also one that the mapping leaves out. A repeated header and the dashes under a header are none, since SQL tools print both and count neither.
- **A closing line is a pattern,** such as `({rows} row* affected)`. It must be the last line. Two wildcards and 200 characters bound the time of a match, since a node runs it for a client.

`RowCountsTest` takes lines out of 400 random exports and their manifests, and requires that exactly the whole ones load.

## Rejected

| option | why not |
|---|---|
| Know `(2 rows affected)` and `1 row selected.` with no mapping | It is a list of phrases in several languages. And a cut takes the line too, so only a mapping that expects it can miss it |
| A regular expression for the closing line | Few who write mappings can write one, and a node would run it |
| Refuse only those missing files that some relation would read | With `--into`, a file's name says nothing. `manifest.skip` lists the others in one line |
| Drop the guard of a tenth where there is a manifest | A wrong filter in the ERP gives a small export with a true count |
| The export's time in the manifest, in place of `written_at` | The interface fixes two columns, and it needs a new stored fact |
| A checksum for each file | It would show a cut inside the last row, which a count does not. But a report writer can count, and can't hash |
| Allow rows after a closing line, for joined exports | A cut between two of them would pass |
