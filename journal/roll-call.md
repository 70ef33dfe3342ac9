# The roll call

Moves rest on one invariant: a store that bears a placement's stamp has every write acknowledged under earlier placements, and no copy still serves under those.
It is added beside the earlier checks, so it can cause a wait but no loss. `Roll` has the rule, and [Membership](../docs/membership.md#the-roll-call) what operators see of it.
