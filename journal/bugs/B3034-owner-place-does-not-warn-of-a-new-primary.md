# B3034: `owner place` does not warn when it brings in a primary that will believe its replica

- Status: mended
- Promises: P386
- Tests: operator/owner_place_does_not_warn_of_a_new_primary.py

## How it showed

An independent test found it on real nodes of 55954b78. A peer from 0.3.0 loses its primary before its owner has signed with later tools. `owner place` brings in a new primary with no warning, and that believes its replica.

## Cause

The warning came only if the placement's own primary had answered, and a new one never has.

## Fix

`owner place` warns whenever the placement begins the doubt, and whenever it changes the primary while the doubt lasts. The case now goes by way of 0.4.0.
An owner's folder can't tell a new peer from a new owner until it has heard the primary once, so it then says "may be unable to". That the primary believes is [B3224](B3224-in-four-states-a-primary-believes-its-replicas.md).
