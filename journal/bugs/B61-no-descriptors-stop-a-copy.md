# B61: a copy that once lacks a file descriptor stops for good

Status: open

## How it showed

A replica was still `stopped`, and blamed its disk, 30 s after its descriptors were back. The peer took no writes. This breaks P38, P55 of [the promises](../../docs/promise-list.md).

## Cause

`StoreHealth` makes every error final.

## Fix

None has been made. The next thing to try: open the store again after EMFILE or ENFILE, and bound what strangers may hold.

## Test

`acceptance/cases/run.py B61` runs `transport/descriptors_return_copy_stays_stopped.py`, which CI expects to fail. Strangers can cause the shortage in two ways, which the case does not cover. `Handshaker` allows 1,024 visitors whatever the limit on open files is, and `AcceptingTransport` accepts connections without bound before it counts them.
