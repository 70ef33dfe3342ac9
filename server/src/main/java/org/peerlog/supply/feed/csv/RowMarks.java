package org.peerlog.supply.feed.csv;

import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import org.peerlog.datalog.memory.Fuel;
import org.peerlog.supply.feed.FileEnd;

/**
 * Tells the rows at the end of a file of bills apart, whether or not its mapping leaves them out.
 * See {@link FileEnd#marks}. An ended row has the names of the row that follows it, so a mark also
 * counts the rows that have had those.
 */
final class RowMarks {
  private static final int MOST = 200;
  private static final int ENTRY_BYTES = 24;

  private final Int2IntOpenHashMap counts = new Int2IntOpenHashMap();
  private final Deque<Long> last = new ArrayDeque<>();
  private final boolean mayLeaveOut;

  /**
   * @param mayLeaveOut if not, no row has an ended twin, so none is counted
   */
  RowMarks(boolean mayLeaveOut) {
    this.mayLeaveOut = mayLeaveOut;
  }

  /**
   * @param names a hash of the row's assembly, part and supplier, as the file writes them
   */
  void noteRead(int names) {
    int earlier = mayLeaveOut ? counts.addTo(names, 1) : 0;
    Fuel.spend(0, mayLeaveOut && earlier == 0 ? ENTRY_BYTES : 0);
    if (last.size() == MOST) {
      last.removeFirst();
    }
    last.addLast((long) names << Integer.SIZE | earlier);
  }

  /** The row that was read last is a line of a bill. */
  void noteTaken() {
    while (last.size() > 1) {
      last.removeFirst();
    }
  }

  List<String> fromLastLine() {
    return last.stream().map(Long::toHexString).toList();
  }
}
