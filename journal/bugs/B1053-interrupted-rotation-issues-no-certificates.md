# B1053: an interrupted `authority rotate` can't be finished, and its advice retires every node's certificate

- Status: mended
- Promises: P93
- Tests: operations/interrupted_rotation_issues_no_certificates.py

## How it showed

An independent test of the operator's tools found it at a82eeb51. It needs an ordinary fault.

The command is killed after it has saved the directory. Run again, it says to run `retire` first. Each node installs its file from `issued/` with exit code 0, though that is the old certificate. `retire` succeeds and deletes the former key, and `member install` then refuses the node's certificate. Shown in 3 of 3 runs; the control passes.

## Cause

AuthorityFolder.java:193 publishes before it issues, line 182 refuses a second run, and `retireFormerKey` does not look at `issued/`. Let `rotate` finish its work, and have `retire` check. By the code, `remove` and `retire` likewise can't be repeated after a stop between `directory.txt` and `ca.pem` (line 350), which leaves `ca.pem` without the revocation.

## Fix

`rotate` issues whatever certificates are lacking, and `retire` refuses while any is. After any step that was cut short, the next first writes `ca.pem` again from the saved directory.
