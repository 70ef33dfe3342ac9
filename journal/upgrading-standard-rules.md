# Taking newer standard rules

## The problem

The documented way to take newer rules was to install the standard text again. That dropped a member's own rules, and reopened every export that it had narrowed, with no message. A lost rule such as a recall turns a finding into a pass.

## Keeping a member's own rules

| option | why not, or why |
|---|---|
| A directive that includes the node's standard rules | A stored version's meaning would change with the node's release, so `as_of` would not repeat an answer, and two copies could differ. |
| Two stored texts, standard and own | A new store format. Exports add up, so narrowing would need a new statement too. Programs that are already stored would still have to be split. |
| Marker lines around the standard part | Programs that are already stored have none, and an edit between the markers would be lost. |
| **A three-way merge of statements** | Taken. The program stays one text, and the merge works on what members have today. It needs the text of each earlier release, which the client ships. |

Statements are compared by their tokens, and exports by their effect. A rule that both the member and the release changed is refused, and so is a new standard relation with a name that the member uses: merged silently, two meanings would mix.
A member that struck out `AS9100` does not get `EN 9100`. Deriving one from the other in the rules would have made `accepted` recursive, and it is called for every part.

## Refusing a wider export

The check is in the store's `Preparer`, so it sees the rules just before the write. The command line always asks for it.

The first plan was to refuse every widening over HTTP. The conformance checks rule that out: with a plain `PUT`, at a peer with facts, they export a private relation to a peer and swap a reader (`a_change_of_exports_holds_at_once`), and drop a mode (`a_mode_makes_a_rule_safe_and_refuses_a_dump`), and expect 200. The case of `as_of` reading what was never exported likewise opens a private relation to all.
They also replace whole programs between checks, after removing the facts. So a request with no flag is refused only at a peer with facts, and only if its rules are built on the standard ones or a list of readers grows or is opened to all. `?widen=false` asks for the whole check.

A relation that the peer does not yet have is not counted as widened, since there was no choice about it to undo.
