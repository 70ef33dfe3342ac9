# B1861: `forget` fails an upload that is under way

- Status: mended
- Promises: P99
- Tests: ForgetAmidUploadTest

## How it showed

An earlier test left it as a lead. It was reproduced at fae2f5a7, with the real routes over a real store.
While an upload is compared with version 4, another write is made, and the owner forgets all before that. The upload, or its dry run, gets 503, "version 4 has been compacted away". Nothing was saved, and the reply said so.

## Cause

A load began again if what it had read was changed, but not if it could no longer be read.

## Fix

`Load.run` begins again on the latest version, up to three times. The rows are not sent again.
