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

The check is in the store's `Preparer`, so it sees the rules just before the write. With no flag, it refuses every widening.
Release 0.2.0 guarded only some peers over HTTP, since the conformance checks then widened with a plain `PUT` (B621).

A new exported relation is a widening if it rests on an installed one that its readers could not read whole. A new rule for a relation that is already exported is none: a recall is such a rule, and a flag for each would teach owners to pass it always.
An upgrade exports what the release adds, but to nobody whom the member keeps from its `evidence`.

## Guarding own rules at the node

The command line once knew the standard rules by their text, so CR LF defeated it, and HTTP had no guard (B697).

| option | why not, or why |
|---|---|
| Refuse every install that drops any own rule | Each edit of a rule drops its old form. |
| Merge at the node | `PUT` would not store what it was sent. |
| **Refuse a program that adds nothing to a release, if it undoes an own change** | Taken. A program with own statements is the member's new word on them. |

The conformance checks remove a peer's facts and then replace its program with only `?widen=true`. So that flag also allows the discard at a peer with no facts.
