# A contract for a file's columns

## The problem

Lists of words decided whether an unread column mattered. They grew for a whole round, to 987 lines in five classes. An hour with the shapes of real exports then gave eight false passes and three wrong totals (B2030 to B2041).
The lists caught `Mfr 2` and not `MPN_1`, and refused a remark with the word "expired". No list can be finished, and nobody could predict them.

## The decision

In a standard table or a mapping's own, a column is read, empty, named in `ignore`, or one of eight describing names. Any other is refused. `ColumnContractTest` holds that against a plain model, on 400 seeded loads of seven files.
A member's own relations keep the old freedom, since Peerlog can't know that their rows pass anything.

## Options, and why they lost

- **More words.** Tried five times (B1821, B1826, B1827, B1935, B1936). Each left other words, and refused harmless files.
- **Print a whole mapping at the first load.** It would have to guess `columns`. The refusal prints only what it knows: the lists for `ignore`.
- **Lines that must be merged by hand.** A key that is given twice is refused, so a pasted `bom.ignore` would have failed wherever the section had one. Now a later `ignore` replaces an earlier one, which is safe, as a name that is lost is refused. The printed line repeats the earlier names.
- **The usual cap of 20 mistakes.** A wide export would be refused many times, or have columns ignored that nobody saw. Up to 1,000 columns are shown, and only those are in the lines to paste.
- **A column counts as read if another section reads the same file.** Shorter mappings, but a `Status` that only `revoked` reads would be ignored by `certificate`. Each section accounts for its own.
- **`only` alone always refuses other values.** That is right for a bill, where a lost line hides a finding, and it is built so. In `raw` or `certificate` a lost row can only add a finding, so there `only` alone leaves the rest out, as in 0.3.0. With `skip` beside it, the list is closed everywhere.
  The one exception is a certificate whose part the site's covers (B2031), which the gate refuses.
- **A wildcard `"*"` in `skip`,** for columns of days. Some exports mark a line with a star, so old mappings would have changed their meaning. Naming the column in `ignore` opens it.
- **Refuse every left-out row that says `revoked`, with no look at the facts.** It would refuse each register of a member with no site certificate, and miss `Gesperrt`. The feed sends the parts of all unexpired rows that it left out, and the gate asks the rules.
- **Refuse `defaults.supplier = self`.** It is right for an export in which only made parts lack a vendor. Any column that says otherwise is now refused, and `made` reads it.
- **Sum only lines that are equal in every other column.** Two positions differ in `Position`, and often in their first day, and they are what `sum` is for. Only the columns of `only` are compared, as all others are read, describing, or ignored by name.
- **Find units by a pattern of names.** That is a guess too: it took `Stock UOM` once. Three exact names are left.

## Titles and quotes

A line break inside quotes needs `multiline`. 173 lines had tried to tell an address from two stray quotes, and failed both ways (B1739, B1874).

A line above the header is a title if it can't be a row, or an empty line or a closing colon sets it off. In a list where a lost row only adds findings, so is a phrase above single words.
A lost product is a false pass, so in `product.csv` the phrase must also have small letters, and the gate refuses it if the peer knows a part of that name. The gate's check alone would lose a product that is listed before its bill. To refuse all such titles was built first, and refused files that 0.3.0 takes.

## What it costs

Each export with other columns is refused once after the upgrade. A remark such as `Cancelled at client request` now loads, where a word list refused it. That is the price of a rule that users can predict.
