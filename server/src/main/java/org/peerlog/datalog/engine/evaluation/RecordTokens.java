package org.peerlog.datalog.engine.evaluation;

import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.LongAdder;
import org.jspecify.annotations.Nullable;
import org.peerlog.datalog.directory.Directory;
import org.peerlog.datalog.directory.Peer;
import org.peerlog.datalog.value.Row;

/**
 * The supplier's side of kept tables, for all of a node's workers: which peers let their records be
 * kept, and the {@link TokenTable}. It is only in memory. See journal/kept-tables.md.
 *
 * <p>Invariant: it changes what a confirmation costs, and never what it says.
 */
public final class RecordTokens {
  /** Held records that were the same. */
  public final LongAdder confirmed = new LongAdder();

  /** Held records that were not. */
  public final LongAdder changed = new LongAdder();

  /** Those of either kind for which the table had no row that still held. */
  public final LongAdder misses = new LongAdder();

  private final long mostBytes;
  private final Set<String> optedOut;
  private volatile @Nullable Era era;

  /**
   * Rows that rest on the same members, and on the same numbering of summaries.
   *
   * @param directory the newest that has been seen; every member of an earlier one is in it
   */
  record Era(Directory directory, TokenTable table, Summaries summaries) {}

  /** Numbers the {@link RecordSummary}s, of which millions of rows share a few thousand. */
  static final class Summaries {
    private static final int MOST = 1 << 16;
    private static final int MOST_BYTES = 96;
    private static final int PAGE = 256;

    private final Map<Row, Integer> numbers = new HashMap<>();

    /** A number reaches its reader under a lock of the table, so this needs none. */
    private final Row[][] pages = new Row[MOST / PAGE][];

    private volatile boolean isFull;

    /** Negative if there is no room for it. */
    synchronized int numberOf(Row summary) {
      if (numbers.get(summary) instanceof Integer known) {
        return known;
      }
      int number = numbers.size();
      isFull = number == MOST;
      if (isFull || summary.length() > MOST_BYTES) {
        return -1;
      }
      if (number % PAGE == 0) {
        pages[number / PAGE] = new Row[PAGE];
      }
      pages[number / PAGE][number % PAGE] = summary.copy();
      numbers.put(get(number), number);
      return number;
    }

    Row get(int number) {
      return pages[number / PAGE][number % PAGE];
    }
  }

  /**
   * @param optedOut the names of the peers whose records no origin is to keep
   */
  public RecordTokens(long mostBytes, Set<String> optedOut) {
    this.mostBytes = mostBytes;
    this.optedOut = Set.copyOf(optedOut);
  }

  public boolean mayBeKept(Peer peer) {
    return optedOut.isEmpty() || !optedOut.contains(peer.name().toString());
  }

  /** Of the table, as far as it has grown. */
  public long bytes() {
    return era instanceof Era now ? now.table.bytes() : 0;
  }

  /**
   * A record names its callees by their ids, so the table begins afresh when a member leaves. Null
   * if there is to be none, and for an attempt whose directory is out of date.
   */
  @Nullable Era eraOf(Directory directory) {
    if (mostBytes == 0) {
      return null;
    }
    return era instanceof Era now && now.directory.equals(directory) && !now.summaries.isFull
        ? now
        : renew(directory);
  }

  private synchronized @Nullable Era renew(Directory directory) {
    Era last = era;
    if (last != null && directory.serial() < last.directory.serial()) {
      return null;
    }
    era =
        last != null && !last.summaries.isFull && hasMembersOf(last.directory, directory)
            ? new Era(directory, last.table, last.summaries)
            : new Era(directory, new TokenTable(mostBytes), new Summaries());
    return era;
  }

  private static boolean hasMembersOf(Directory older, Directory newer) {
    return older.peers().stream()
        .allMatch(each -> newer.peer(each.name()) instanceof Peer now && now.id() == each.id());
  }
}
