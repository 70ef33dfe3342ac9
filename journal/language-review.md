# What the review of the language left without a case

The review of 534a749 listed these as read or seen, but not reproduced.

| note | outcome |
|---|---|
| docs/command-line.md gives a wrong recipe for a record's digest | Already mended. That page now refers to docs/console.md, whose lines are those of `AuditRecord.digest`. This was checked by reading. |
| `import` gives two non-members' parts of one name the same bill | Already mended with B33. `AmbiguousBillTest` has two suppliers' parts of one name, and requires a refusal. |
| `load` says that a negative quantity will be subtracted | Already mended. The warning says that the part gets no total. |
| At `acme`, `p(X) :- n(X), not p@acme(X).` is installed, and fails only when asked | No bug. A program does not know its peer's name, and an atom with a name after `@` never counts as local. The query ends with `not_stratified`, as P59 promises. |
| A future `as_of` for a deep maker leaves a form with no rows | Already mended with B41. `StandardRulesIT.aFormKeepsItsRowsThoughAMakerIsAskedAtAVersionThatItHasNotReached` now holds it. |
| `why` gives 400 if the hidden variables' texts pass 32 KiB | Already mended with B96. `StandardRulesIT.aRowHasAProofHoweverLongItsQuerysHiddenValuesAreTogether` now holds it. |
| `why` gives 400 with over 128 hidden variables | Mended, as [B144](bugs/B144-no-proof-with-many-hidden-variables.md). |

## Should `where-used` follow each assembly's bill?

No promise says so. P71 and P72 are made of `upstream` alone, and P74 promises that `where-used` lists every assembly. Its status meets P72's conditions all the same: the maker's word,
a certificate that the asked peer accepts, and a bill. To follow the bills would be an audit of every listed assembly, which moves data that the question does not need (P29).
