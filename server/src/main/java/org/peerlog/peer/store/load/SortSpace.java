package org.peerlog.peer.store.load;

import java.nio.file.Path;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.peerlog.datalog.memory.MemoryAccount;

/**
 * The file and the memory that one load's sorters share.
 *
 * <p>Invariant: their unsorted rows together take a bounded amount, which is charged to the
 * request, however many rows and sorters there are.
 */
final class SortSpace implements AutoCloseable {
  /** An array's header, its place in a list, and the sort's own arrays. */
  private static final int KEY_OVERHEAD = 44;

  private static final int STEP_BYTES = 256 << 10;

  /** Below this, spilling early would make too many runs to save any memory. */
  private static final int LEAST_SPILL_BYTES = 2 << 20;

  /** A few pages of stored facts, and the blocks of the runs that a comparison writes. */
  private static final int FIXED_BYTES = 256 << 10;

  private final ScratchFile file;
  private final MemoryAccount memory;
  private final LoadLimits limits;
  private final Runnable pause;
  private final Set<RowSorter> filling = new LinkedHashSet<>();
  private long bufferedBytes;
  private long reservedBytes;
  private long writeBytes;

  SortSpace(Path folder, MemoryAccount memory, LoadLimits limits, Runnable pause) {
    memory.reserve(FIXED_BYTES);
    this.file = new ScratchFile(folder);
    this.memory = memory;
    this.limits = limits;
    this.pause = pause;
  }

  ScratchFile file() {
    return file;
  }

  MemoryAccount memory() {
    return memory;
  }

  LoadLimits limits() {
    return limits;
  }

  void pause() {
    pause.run();
  }

  Run newRun() {
    return new Run(file, pause);
  }

  void beganToFill(RowSorter sorter) {
    filling.add(sorter);
  }

  /** A sorter has taken a key. It and the others may be told to spill. */
  void took(byte[] key) {
    bufferedBytes += KEY_OVERHEAD + key.length;
    if (bufferedBytes > limits.sortBytes()) {
      spill();
    } else if (bufferedBytes > reservedBytes) {
      memory.reserve(STEP_BYTES);
      reservedBytes += STEP_BYTES;
      pause.run();
      if (bufferedBytes > LEAST_SPILL_BYTES && memory.shouldSpill()) {
        spill();
      }
    }
  }

  /** In place of what an earlier attempt held. */
  void holdForWrite(long bytes) {
    memory.resize(writeBytes, bytes);
    writeBytes = bytes;
  }

  void spill() {
    List.copyOf(filling).forEach(RowSorter::spill);
    filling.clear();
    memory.release(reservedBytes);
    bufferedBytes = 0;
    reservedBytes = 0;
  }

  @Override
  public void close() {
    file.close();
  }
}
