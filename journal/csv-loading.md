# Reading members' CSV files, and refusing those that would make an audit pass

## The problem

At 8997f7a2, `load` took only a header that listed the declared columns in order, with commas, in UTF-8. None of five public bills loaded as it was.
It also took files after which an audit passed wrongly: a bill under `Hinge` for `HINGE`, a revocation of `417` for `00417`, and a second night's quantity beside the first's.
Of 37 small inputs with the shapes of real files, 36 went wrong.

## Where each piece of work runs

The command reads: it finds the header, applies the mapping file, and streams rows with their line numbers in one request. The node judges: it has the rows sorted, and their difference from what is stored.

| option | why not, or what it cost |
|---|---|
| All checks in the command, with queries for the stored facts | A loader's token can't query, an upload over HTTP would go unchecked, and the facts could change between the check and the write |
| Repeated lines found in the command, by hashes in partitioned files (8997f7a2) | 20 s for 20 million lines, a second reading of the file, and only within one file. The node's sort already puts repeats side by side |
| The mapping file sent to the node | The console could use it too. But its tables are more files, and their memory would be the node's. Not built |

Checks look at added rows only, so a night's cost follows the change, and a row that was forced once is not refused again. The exception is the search for repeats, which reads every line of the bill.

## Refuse, warn, or make it a finding

A warning in a nightly log stops no false pass, and a refusal of honest data stops the feed. The hard case is a bill whose assembly nobody lists or uses. It is a misspelling, or a new product whose `part.csv` comes in the next command.

| option | misspelling | new product, bill first |
|---|---|---|
| Always refuse, as a foreign key would | caught | refused; so is every first load in alphabetical order |
| Always warn | passes | loads |
| A finding on all of that maker's parts | caught | turns every customer's audit red for one stray line |
| **Refuse if the name is like a known one, or `part` is in the same command; else warn** | caught, unless it is like nothing and the bill comes alone | loads |

"Like" is an equal skeleton (the idea of Unicode's confusable skeletons, with leading zeros added), or one slip. The first rule for slips counted any one edit. Part numbers are serial, so `K-7732` would be refused beside `K-7731`: changes to digits alone now don't count.
The first skeleton dropped all punctuation, which made `P-1-23` the same as `P-12-3`, and dropped every leading zero, which kept `D00R` from matching `DOOR`.

Refusing every unlisted bill that came with `part.csv` was too strict. It refused a fault case's supplier, which lists 3 parts and has 5,000 other bills, as would a member that lists only what it sells to members.
A misspelling is the exception among bills, so where over 200 are unlisted and they are most of the new ones, only those that are like a known name are refused.

What is left: a misspelling that is like no known name gets only a warning there, and in a command with no `part.csv`.

A revocation is judged when it is new, or when the peer's first certificates come. It may match a certificate that the same sync drops. One that ends nothing is watched, in case its certificate comes back in another spelling.
With no `issued`, a second certificate after a revocation can be read in two ways, so it is refused. A first one gets a warning, and the audit errs towards a finding. A revocation that ends something is never refused.

An independent tester then found eight more false passes, on real nodes. All came of trusting something too early:

| input | wrong guess | now |
|---|---|---|
| A night's `revoked.csv` with only its header | The guard on removals covers it. It starts at 100 rows | Dropping a revocation that still counts needs `--allow-removals` |
| An ignored column `Status`, `Revoked on` or `Base quantity` | Only dates of validity change a row's meaning | Known names with telling values are refused. This is a list, and can't be whole |
| `Hinge` in both `part.csv` and `bom.csv` | A listed name is meant. One export feeds both files | Refused if it is unused and a used part is like it. That costs a sort of `part` on a night with a new assembly |
| `H-7713` for `H-7731`, in a bill alone | A warning will do | Refused where the peer lists its products |
| Others' parts inside a member's part | The member answers for them, so a warning will do | Refused |
| A site certificate that comes after a misspelt revocation | Only parts' certificates can escape one | Refused |
| The guide's `raw { skip { Type = assembly } }` | It is the same as naming the raw type. It made every new type raw | The guide uses `only` |

The eighth was the pair of stray quotes, below.

Two inputs still pass: a bill for a member's part that is also listed in `part`, and one part in two units. The first needs a scan of all bills for each new assembly. The second needs units in the data.

## Beside imported documents

At first a sync was refused if it would remove any imported line. So one imported firmware bill stopped an ERP's feed every night, and the only way on was `--force`, which deleted that bill.
Now a sync leaves the imported bill of an assembly that its files do not mention, with its product's and non-members' listings. It does not keep `part` or `raw`: losing a row there makes a finding, and keeping one could hide it.

## What is read without being told

Only what has one meaning. `31.03.2024` does and `03/04/2027` does not. `2,5` between semicolons does, and that is why `1.000` there does not. No encoding is detected: a file that is not UTF-8 gets a message with the line to put in the mapping file.
Two-digit years are refused even with a pattern, since 99 would become 2099.

Ignoring unknown columns is itself a risk, since one may end the line. So an ignored column with a name like `valid_to` refuses a line that it would leave out, and two quantities for one part are refused if any column is ignored.

Two small files were written again in 117 ways, as spreadsheets and people do. None was silently misread. Names padded with spaces are the one ordinary form that is refused, with `trim = true` as the fix: trimming by default would change a name without a word.
A line break inside a name was taken, which led to a worse case: two stray quotes in an ignored column are valid CSV, and swallow the rows between them. Both are refused now.

Levels and outline numbers are two keys and are not told apart by their looks, since `2` is depth 2 in one and depth 1 in the other.

## Real files

Each went in unchanged, with only a mapping file. A Python script that shares no code with Peerlog worked out every part's status and total, and compared them with the `upstream` and `quantities` forms. The files are not in the project.

| file | loaded | compared | differences |
|---|---|---|---|
| Microsoft's AdventureWorks (`microsoft/sql-server-samples` 7f0630c5), 2,679 dated lines, as of 2021-04-01 | 542 lines | 209 assemblies, 1,079 rows | none |
| the same, synced to 2021-07-15 | 1,504 | 232 assemblies, 4,306 rows | none |
| the same, synced to 2027-01-08 | 2,383 | 238 assemblies, 9,387 rows | none |
| NASA JPL's Open Source Rover, `parts_list.csv` (d5d7be7) | 60 | 5 assemblies, 65 rows | none |
| django-bom's indented sample, `test_full_bom.csv` (9110268) | 34 | 1 product, 34 rows | none |

On the two early days, 149 and 61 assemblies hold a made part that has no bill yet, and the form rightly gives only "at least" totals; those were compared. So it is for the django-bom file, which does not say what is raw.
Neither of the last two has certificates, so all their rows are findings.

What they changed in the design: AdventureWorks has no header, rows with no assembly, and one table for three relations (`header`, `skip`, `file`). The django-bom file has rows wider than its header (`ragged`), and needed `only`.
AdventureWorks has no certificates, so its dates of sale stood in for them. Its products have several vendors each, and a bill has no alternates, so all parts were loaded as the peer's own.

## Speed

One run, with two nodes (2 GiB heaps) and the command (64 MiB heap) on the same four cores of a busy machine. 20 million lines of `bom` (573 MB) and 2 million of `part`.

| | wall | the command's CPU | its resident memory |
|---|---|---|---|
| first sync, at a new peer | 120 s | 16 s | 137 MB |
| second, with 0.1% of the lines changed | 33 s | 17 s | 129 MB |

With all the checks, at a5286764 and on a quieter machine, one run each: 120 s for the first, 31 s for the second, 31 s with a new assembly too, and 37 s to refuse an unlisted one. The command used 14 to 16 s of CPU, and at most 150 MB.
