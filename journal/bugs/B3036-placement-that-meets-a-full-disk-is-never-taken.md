# B3036: a placement that meets a full disk is refused, and not taken when there is room again

- Status: mended
- Promises: P38, P128, P300
- Tests: operator/placement_that_meets_a_full_disk_is_never_taken.py, NodeFolderTest

## How it showed

An independent test found it on real nodes of 55954b78. One of three copies has a full disk, and the owner drops it. The peer takes no writes from then on, even once there is room.

## Cause

`NodeFolder` took a failure to save `owners.txt` for a refusal of the directory, and nothing offered it again. A directory that was in use but not saved stayed unsaved too.

## Fix

A directory whose signatures are good is used at once. What can't be saved is kept in memory, and saved at the next look at the folder that finds room. A node starts in that state too.
If it dies before there is room, it starts with the earlier directory, and gets the later one again. `aPlacementThatCannotBeSavedIsUsedAndSavedLater` shows it.
