# B3036: a placement that meets a full disk is refused, and not taken when there is room again

- Status: open
- Promises: P38, P128, P300
- Tests: operator/placement_that_meets_a_full_disk_is_never_taken.py
- Kind: operations
- Symptom: A placement that meets a full disk is refused, and not taken when there is room again.

## How it showed

An independent test of saved data and the operator's tools found it at 55954b78. The cause and the suggested fix come from reading the code.

- **Steps.** With three copies, fill the disk that has one replica's folder. Writes go on. Drop that replica, as three-copies.md says. Ten seconds later, free the disk.
- **Result.** The peer takes no writes from the placement on, and still none 90 s after there is room. Its status says "Start its node" of a node that is running. With two copies and a placement that swaps them, both nodes stay `primary` and `waiting_for_partner`, and the peer answers nothing. A move to a new node did recover.
- **Cause.** `NodeFolder.offer` calls `holdToOwners`, which must save `owners.txt`, and treats the failed write as a refusal of the directory. `Gossip.Exchange.receivedDirectory` logs that, and never asks again while the link stays up.
- **Fix.** Ask again after a failure that may pass. Better, act on a placement whose signature is good, keep the owners in memory, and save both files when there is room, as is nearly done for `directory.txt`.
- **Seen:** 2 of 2 runs, and once with two copies. The control passes.
