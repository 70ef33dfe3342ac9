package org.peerlog.datalog.engine.collection;

import org.peerlog.datalog.memory.MemoryAccount;

/**
 * An endless array of longs, for one that is written in any order and seldom read meanwhile. Far
 * from its start, writes go to a log, and reach the array only when a value is wanted. So a large
 * walk needs none of the array's pages. See journal/a-night-in-memory.md.
 *
 * <p>Invariant: an element is the union of the bits that have been added to it.
 */
public final class DeferredLongs {
  /** So many take little memory, and few walks have more subgoals. */
  private static final int DIRECT_ELEMENTS = 1 << 17;

  /** An index, and then the two halves of its bits. */
  private static final int ENTRY_INTS = 3;

  private static final int MOST_LOG_INTS = 1 << 30;

  private final MemoryAccount memory;
  private final Longs elements;

  /** A bit for each element from {@link #DIRECT_ELEMENTS} on: whether it has any. */
  private final Ints nonZero;

  private Ints log;
  private int logLength;

  public DeferredLongs(MemoryAccount memory) {
    this.memory = memory;
    elements = new Longs(memory);
    nonZero = new Ints(memory);
    log = Ints.forLog(memory);
  }

  /**
   * @param bits not 0
   */
  public void add(int index, long bits) {
    if (index < DIRECT_ELEMENTS) {
      addNow(index, bits);
      return;
    }
    if (logLength > MOST_LOG_INTS) {
      applyLog();
    }
    log.set(logLength, index);
    log.set(logLength + 1, (int) (bits >>> Integer.SIZE));
    log.set(logLength + 2, (int) bits);
    nonZero.set(wordOf(index), nonZero.get(wordOf(index)) | 1 << index);
    logLength += ENTRY_INTS;
  }

  /** Unlike {@link #get}, it leaves the log as it is. */
  public boolean isZero(int index) {
    return index < DIRECT_ELEMENTS
        ? elements.get(index) == 0
        : (nonZero.get(wordOf(index)) & 1 << index) == 0;
  }

  public long get(int index) {
    if (logLength > 0 && index >= DIRECT_ELEMENTS) {
      if (isZero(index)) {
        return 0;
      }
      applyLog();
    }
    return elements.get(index);
  }

  /** It may fail half way, and be repeated. */
  private void applyLog() {
    for (int at = 0; at < logLength; at += ENTRY_INTS) {
      long high = (long) log.get(at + 1) << Integer.SIZE;
      addNow(log.get(at), high | Integer.toUnsignedLong(log.get(at + 2)));
    }
    if (logLength > DIRECT_ELEMENTS) {
      log.discard();
      log = Ints.forLog(memory);
    }
    logLength = 0;
  }

  private void addNow(int index, long bits) {
    elements.set(index, elements.get(index) | bits);
  }

  private static int wordOf(int index) {
    return (index - DIRECT_ELEMENTS) / Integer.SIZE;
  }
}
