# B2760: an upload of files hangs for an hour if memory is short as it begins

- Status: mended
- Promises: P118
- Tests: UploadMemoryTest

`POST /files` got no reply, and its thread and memory were held for an hour. `stress/all_requests_at_once.py` met it in about one run in a hundred. Release 0.3.0 has the same code.

## Cause

The body's first read reserves memory, and only then asks the socket for bytes. If the reservation failed, the multipart parser closed its part, which reads on to the boundary. That second read waited for bytes that nobody had asked for.

## Fix

Once a read of a body has failed, every later one fails at once.

## How it was found

A leftover upload held 4,464,640 bytes. An account takes a sixteenth more than it needs unless the node is full, so a round number meant that it had begun on a full node.
Ninety runs as they were, and 37,000 uploads on their own, did not repeat it. On heaps of 300 MiB the fourth run did, and a thread dump showed the place. We had first suspected lost wake-ups in replication, and Vert.x's pausing.
