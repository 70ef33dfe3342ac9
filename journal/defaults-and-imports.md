# Defaults of columns, and files that mislead

## Adding a column to a relation that has facts

Certificates needed a day of issue, and members already have certificates. So a column with a default must be addable to a relation that has facts.

There were two designs. We built only the second.

- **Fill it in when reading,** as PostgreSQL does. Adding the column would cost nothing. But a stored fact here has no length: facts lie one after another in a bucket,
  and are told apart by counting values. Their bytes are also their identity, so a short fact and the same fact with its default would have to be one key.
  Every reader, the hash index files and the merging of events would have had to know two shapes, for ever.
- **Copy the relation into new indexes.** The store already does this for a new `.index`. An index's id is never reused, each version's schema names its own ids, and
  caches and hash index files are keyed by id or by schema. So earlier versions keep reading the old indexes, and no reader changed.

The price is time, and a second copy of the relation until the earlier versions expire. With two indexes, and both nodes on three shared cores:

| facts | loading them | adding the column |
|---|---|---|
| 5 million | 11 s | 13 s |
| 20 million | 56 s | 70 s |

Queries were answered at both copies meanwhile, and the peer's other writes waited. One run of each, on a machine that had other work.

Two things were not obvious. Rows that stop short make a small request into a large write, so defaults count towards a write's size before its entry is built.
And since columns may be renamed, putting a new column *before* an old one of the same type would have looked like a renaming and an addition, and would have moved
the old values into the new column. That is refused.

## Dates in other forms

`04-04-2027` was a subtraction, whose result equals no date. Refusing every run of three numbers would also refuse `10-3-2` and `1000/10/10`. So the lexer refuses a
run without spaces only if it could be a day, or if one of its numbers has a leading zero. `27-4-4` can't be told from `20-5-3`, and is still arithmetic.

## Equal lines of a bill

`peerlog load` must find equal lines before it sends any, in a file of any size. A set of 20 million hashes takes 160 MB at the least, and grows with the file.
So the hashes are partitioned into temporary files, as in a Grace hash join. In a bill of 20 million lines (538 MB), it found the one repeat in 20 s, with a heap of 64 MB.

## Importing a bill again

The command reads the earlier bills at one version, and writes the difference with `if_version`. If another write came in between, it starts again, up to 20 times.
Without that condition, two imports at once could leave a mixture of both.
