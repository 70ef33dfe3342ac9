# B3328: one honest `recalls` has a member denied for a day

- Status: open
- Promises: P344, P244
- Tests: access/honest_recall_is_taken_for_guessing.py
- Kind: operations
- Symptom: One honest `recalls` has a member denied for a day.

## How it showed

An independent test of rights and secrets found it at 55954b78. The cause and the suggested fix come from reading the code.

- **Steps:** mill exports `evidence` only to itself, forge and acme. acme has 8,000 serial numbers, each with a true lot of forge's, made from a true lot of mill's, for which mill records no inputs. acme's first `recalls` is `denied` at mill.
  For a day, even the recall of one serial number is incomplete and lacks mill's notice, and mill's status says that acme guesses its numbers. Unlike B3012, nobody has guessed anything. It held where mill narrowed `component`, and where acme or forge narrowed any of the three.
- **Cause:** `form__lot` is then not public, so the origin calls it itself. `PartNumbers.guards` goes by the export of `component`, its first written name, and so still charges it. `PartNumbers.has` knows only lots that have inputs.
  `SweepGuard.vouchesFor` knows only the origin's own inputs. By the code, the calls of forge's rule would forgive those lots, so they must come too late.
- **Fix:** vouch for every lot that another member has given as an answer of `form__lots`, as for B3012. Let `guards` go by the export of the relation that is called.
