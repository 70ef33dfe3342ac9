# B2200: the release dies of SIGILL on an older processor

- Status: mended
- Promises: P203
- Tests: LauncherIT

## How it showed

A review ran the release under QEMU with no AVX. `audit` died in 4 of 4 runs.

## Cause

The trained caches held adapters between compiled and interpreted code, made for the builder's processor. JDK 25.0.3 loads them without comparing processors.

## Fix

The launcher gives `-XX:-AOTAdapterCaching` to every JVM, in training too. The test asks Java whether each trained cache has machine code.
