package org.peerlog.datalog.engine.kept;

/**
 * What one walk may ask of the files of a {@link KeptStore}. It reads on a worker, where all other
 * queries wait behind it, and another node sends a record sooner than a disk finds one. See
 * journal/kept-tables-where-they-pay.md.
 *
 * <p>Invariant: a walk that may not wait reads only what the system has in memory, and looks at no
 * more blocks than the records that it finds are worth. Any other record is missing for it.
 */
public final class DiskReads {
  private static final int FREE_BLOCKS = 32;
  private static final int RECORDS_FOR_A_BLOCK = 8;

  final boolean mayWait;

  /** In records. */
  private long credit = FREE_BLOCKS * RECORDS_FOR_A_BLOCK;

  public DiskReads(boolean mayWait) {
    this.mayWait = mayWait;
  }

  /** It may look at so many more blocks, whatever it finds in them. */
  public void allowBlocks(int count) {
    credit += (long) count * RECORDS_FOR_A_BLOCK;
  }

  void foundRecord() {
    credit++;
  }

  boolean allows(KeptFiles files, String file, int offset, int length) {
    if (mayWait) {
      return true;
    }
    if (credit < RECORDS_FOR_A_BLOCK) {
      return false;
    }
    credit -= RECORDS_FOR_A_BLOCK;
    return files.isInMemory(file, offset, length);
  }
}
