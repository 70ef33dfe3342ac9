/**
 * The copies that one node hosts: the threads, stores and links around the state machine in {@code
 * replication}. Start at {@link org.peerlog.peer.copy.Copy}. A copy works in turns, in its {@code
 * Mailbox}.
 *
 * <p>What bounds the memory of a copy, here and in {@code replication} and {@code store} (see
 * {@code org.peerlog.datalog.memory}):
 *
 * <ul>
 *   <li>Writes that wait at the primary ({@code Pipeline}, {@code Preparer}): account, and 10,000
 *       for each copy. Beyond that: 429 or 503.
 *   <li>Entries that the replica has not confirmed: 16 MiB and one frame, for each copy. Beyond
 *       that: writes wait.
 *   <li>Catch-ups that this node sends ({@code CatchUpBudget}): 16 MiB for each other node. Beyond
 *       that: they take turns.
 *   <li>Frames in a copy's {@code Mailbox}: quota.
 *   <li>Entries that have arrived and are not yet synced ({@code CatchUpReceiver}): 3 MiB for each
 *       copy whose turn is under way, which is 16 unless all their turns are long ({@code
 *       SpareThreads}), and one frame that is still in the quota. Beyond that: they are synced at
 *       once.
 *   <li>Applying entries, replaying them at a start, and building indexes ({@code AppendBudget}): a
 *       fifth of the heap for all copies, and 512 KiB on each thread. An entry of over 32 MiB is
 *       applied in slices of 8 MiB. Beyond that: they take turns.
 *   <li>One write with its indexes: 512 MiB by {@code Write.bytesToSave}, at every node. Beyond
 *       that: 400 at the primary; the replica refuses the entry and says why.
 *   <li>One atomic write ({@code AtomicWrite}): 12 MiB of heap. Beyond that: the rest gathers
 *       outside the heap.
 *   <li>Installed rules ({@code Programs}): 8 MiB from an owner, and 16 MiB from the other copy,
 *       for each copy. Their plans take up to 2 MiB and 32 bytes for each character. Beyond that:
 *       refused.
 *   <li>Replaced rules that queries still hold ({@code SharedMemory}): an account of their peer's.
 *       Beyond that: those queries lose their memory.
 *   <li>The queries that were last asked, with their plans ({@code KeptShapes}): 1 MiB for each
 *       program. Beyond that: the one unused for longest is dropped.
 *   <li>Replaced rules that nobody holds ({@code Catalog}): a thirty-second of the heap, with their
 *       plans. Beyond that: read again when needed.
 *   <li>The epochs of a log ({@code Log}): the latest 1,024. Beyond that: read from the disk.
 *   <li>A checkpoint that arrives ({@code IncomingRecords}): batches of 2 MiB, records of 2 MiB and
 *       one version's rules; the rest is on the disk. 1,048,576 ids of indexes, and 32,768 marks.
 *       Beyond that: refused; later marks are left out.
 *   <li>Versions that are kept for queries ({@code Readers}): 3,500 for each copy, and 10,000 until
 *       its first write. Beyond that: those of finished queries go first; then the origin with the
 *       most loses its oldest, and such a retry is incomplete.
 *   <li>Times at which a copy forgot readers ({@code ReaderLosses}): 1,024 for each copy. Beyond
 *       that: two become one, which errs towards an incomplete retry.
 *   <li>Ends of epochs ({@code Epochs}), and answers in a roll call ({@code RollCall}): 64 ends,
 *       and three answers for each of at most 48 keys. Beyond that: the meeting ends.
 * </ul>
 */
package org.peerlog.peer.copy;
