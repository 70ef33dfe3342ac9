# "No dependencies" does not make a part raw

## The problem

An import made one of the peer's own parts raw if it had an empty entry in CycloneDX's `dependencies`, or SPDX's `DEPENDS_ON NONE`. Generators write that entry for every leaf, whether or not they looked inside.
So a gearbox with no bill anywhere passed on a certificate. Both formats keep what a part depends on apart from what it contains.

B1872 had seen this and left it, because dependencies are a bill's lines here, and the manual promised it. That was wrong: reading a dependency as a line only adds to an audit, but reading none as "nothing inside" ends one.
The earlier guards (a stored bill, a listing in the files, or a link to another document overrules "empty") all need some other source to know better.

## Options

| option | |
|---|---|
| believe it for the types `library` and `file`, and not for `device` | Rejected. The type is required, so exporters put any there, and a library can hold others' code |
| refuse the document until each leaf is settled | Rejected. The bill itself is sound, and the audit has a finding for just this |
| an option that restores the old reading | Rejected. A nightly job would keep it, and each new assembly would pass. A row in `raw` names one part |
| **only `CONTAINS NONE`, or `assemblies` in a `complete` composition** | Chosen |

## Cost

A member whose documents have only empty entries gets a finding for each of its own leaves at the next import, until it lists them in `raw`. Others' parts are not affected.
Rows that earlier imports put in `raw` stay until their documents are imported again, since nothing records which statement gave them.
