package org.peerlog.supply.sweep;

import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import org.peerlog.datalog.directory.Peer;
import org.peerlog.datalog.memory.MemoryAccount;
import org.peerlog.datalog.plan.Goal;
import org.peerlog.datalog.store.Snapshot;
import org.peerlog.datalog.value.Row;

/**
 * The numbers that an origin knows to be no guesses, and so tells the maker's {@link SweepGuard}:
 * those in its own bills, and those that another member has given it as {@code source} in this
 * query. Whatever its own rules or the query's text work out may be a guess.
 */
final class BilledParts {
  private static final int ENTRY_BYTES = 16;
  private static final int MOST_SOURCES = 1 << 20;

  private final MemoryAccount memory;
  private final LongSet inboxes = new LongOpenHashSet(0);

  /** The hashes of rows of a part and its maker. */
  private final IntSet sources = new IntOpenHashSet(0);

  BilledParts(MemoryAccount memory) {
    this.memory = memory;
  }

  /** Hears each call that the origin makes. */
  void noteCall(Goal goal, long inbox) {
    if (goal.relation().equals("source") && goal.answerWidth() == 2 && inboxes.add(inbox)) {
      memory.reserve(ENTRY_BYTES);
    }
  }

  /** Hears each answer from another member. */
  void noteAnswer(long inbox, Row answer) {
    if (inboxes.contains(inbox)
        && sources.size() < MOST_SOURCES
        && sources.add(answer.hashCode())) {
      memory.reserve(ENTRY_BYTES);
    }
  }

  boolean includes(Snapshot origin, Row number, Peer maker) {
    return sources.contains(number.concat(Row.of(maker.name())).hashCode())
        || PartNumbers.buys(origin, number.reader().getValue(), maker.name());
  }
}
