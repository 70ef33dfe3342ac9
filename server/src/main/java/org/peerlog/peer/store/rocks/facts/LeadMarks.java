package org.peerlog.peer.store.rocks.facts;

import java.util.concurrent.atomic.AtomicLong;
import org.peerlog.datalog.value.Text;
import org.peerlog.datalog.value.Value;
import org.peerlog.peer.store.rocks.database.Database;
import org.peerlog.peer.store.rocks.database.MetadataKeys;

/**
 * Which of the first 64 ASCII characters may be in an index's leading values. It is not saved.
 *
 * <p>Invariant: it has those of every fact that has been written through this index, and of all
 * that hold at any version from {@link #completeFrom} on. Any thread may call.
 */
public final class LeadMarks {
  private final AtomicLong marks = new AtomicLong();
  private volatile long completeFrom = Long.MAX_VALUE;

  void add(Value lead) {
    long bits = 0;
    for (byte each : lead instanceof Text text ? text.utf8() : Value.of(lead.toString()).utf8()) {
      bits |= each >= 0 && each < Long.SIZE ? 1L << each : 0;
    }
    if ((bits & ~marks.get()) != 0) {
      marks.accumulateAndGet(bits, (one, other) -> one | other);
    }
  }

  /** For an index that has no fact yet. */
  public void startEmpty() {
    completeFrom = 0;
  }

  /**
   * The first call may read the whole index.
   *
   * @param version no later one was written except through this index
   */
  public boolean mayHave(
      char mark, Database database, StoredIndex index, long version, Runnable afterPage) {
    byte[] from = version < completeFrom ? MetadataKeys.space(index.id()) : null;
    while (from != null && !has(mark)) {
      Scan scan = Scan.uncached(database, index, from, version, Scan.FACTS_READ);
      afterPage.run();
      scan.events().forEach(event -> add(Events.lead(event)));
      from = scan.resume();
    }
    if (from == null) {
      completeFrom = Math.min(completeFrom, version);
    }
    return has(mark);
  }

  private boolean has(char mark) {
    return mark >= Long.SIZE || (marks.get() & 1L << mark) != 0;
  }
}
