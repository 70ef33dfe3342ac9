package org.peerlog.supply.form;

import java.util.Arrays;
import org.peerlog.datalog.memory.MemoryAccount;

/**
 * An array of ints that grows as it is written, and is charged before it does. The rest are 0. It
 * is kept in pages, so only the first is ever copied.
 */
final class Ints {
  private static final int PAGE_BITS = 10;
  private static final int PAGE = 1 << PAGE_BITS;

  /** A page's header, and its places in the list of pages. */
  private static final int PAGE_OVERHEAD_BYTES = 32;

  private static final int[] NONE = {};

  private final MemoryAccount memory;
  private int[][] pages = {NONE};
  private int length;

  Ints(MemoryAccount memory) {
    this.memory = memory;
  }

  int get(int index) {
    return index < length ? pages[index >> PAGE_BITS][index & (PAGE - 1)] : 0;
  }

  void set(int index, int value) {
    while (index >= length) {
      grow();
    }
    pages[index >> PAGE_BITS][index & (PAGE - 1)] = value;
  }

  private void grow() {
    int more = length < PAGE ? Math.max(PAGE / 16, 3 * length) : PAGE;
    memory.reserve((long) Integer.BYTES * more + PAGE_OVERHEAD_BYTES);
    int page = length >> PAGE_BITS;
    if (page == pages.length) {
      pages = Arrays.copyOf(pages, 2 * page);
    }
    pages[page] = page == 0 ? Arrays.copyOf(pages[0], length + more) : new int[PAGE];
    length += more;
  }
}
