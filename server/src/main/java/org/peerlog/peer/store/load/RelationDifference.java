package org.peerlog.peer.store.load;

import static java.util.Objects.requireNonNull;

import java.util.List;
import java.util.SortedSet;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.peerlog.datalog.store.Snapshot;
import org.peerlog.peer.store.rocks.facts.SortKeys;

/**
 * What a load changes in one relation, found by one merge of its sorted rows with the stored ones.
 *
 * <p>Invariant: every added row is absent from the snapshot and every removed row is in it, and
 * each is listed once. So a row that does not change is never written.
 */
final class RelationDifference {
  private static final int ROWS_BETWEEN_REPORTS = 1 << 16;
  private static final int ROWS_ALWAYS_COUNTED = 1000;

  final Snapshot before;
  final Run added;
  final Run removed;

  /** Of the removed rows, those that no section named. */
  long dropped;

  /** How many rows were stored, if a section replaces any; at least, unless the count is whole. */
  long stored;

  final boolean isCountWhole;

  RelationDifference(
      StagedRelation staged, Snapshot before, SortSpace space, LongConsumer onProgress) {
    this.before = before;
    added = space.newRun();
    removed = space.newRun();
    Supplier<SortedKeys> old = () -> new StoredKeys(before, staged.shape.relation(), space::pause);
    if (staged.replacedLeads() instanceof SortedSet<byte[]> leads) {
      var replaced = new RowSorter(space);
      var rows = new RowCursor(old.get(), staged.width());
      for (byte[] lead : leads) {
        while (rows.nextWith(lead)) {
          if (staged.replaces(SortKeys.of(rows.row(), 0))) {
            replaced.add(rows.row(), null);
          }
        }
      }
      lookUp(staged, replaced.keys(), old.get(), onProgress);
      isCountWhole = staged.replacesAny() && countStored(old.get());
    } else {
      merge(staged, old.get(), onProgress);
      isCountWhole = true;
    }
    added.finish();
    removed.finish();
  }

  /** Far enough to tell that the dropped rows are under a tenth. Returns whether that is all. */
  private boolean countStored(SortedKeys old) {
    for (; stored < ROWS_ALWAYS_COUNTED + 10 * dropped && old.peek() != null; old.advance()) {
      stored++;
    }
    return old.peek() == null;
  }

  /** Only the rows that it names or replaces can change. */
  private void lookUp(
      StagedRelation staged, SortedKeys replaced, SortedKeys old, LongConsumer onProgress) {
    SortedKeys wanted = staged.wanted.keys();
    SortedKeys named = staged.unwanted.keys();
    SortedKeys unwanted = MergedKeys.of(List.of(staged.unwanted.keys(), replaced));
    for (long compared = 0; ; ) {
      byte[] next = wanted.peek();
      byte[] gone = unwanted.peek();
      int order = order(next, gone);
      if (gone != null && order >= 0) {
        if (order > 0 && old.skipTo(gone)) {
          removed.add(requireNonNull(old.peek()));
          dropped += named.skipTo(gone) ? 0 : 1;
        }
        unwanted.skipRow(gone);
      } else if (next == null) {
        return;
      } else {
        if (old.skipTo(next)) {
          old.advance();
        } else {
          added.add(next);
        }
        wanted.skipRow(next);
        if (++compared % ROWS_BETWEEN_REPORTS == 0) {
          onProgress.accept(compared);
        }
      }
    }
  }

  private void merge(StagedRelation staged, SortedKeys old, LongConsumer onProgress) {
    SortedKeys wanted = staged.wanted.keys();
    SortedKeys unwanted = staged.unwanted.keys();
    for (long compared = 0; ; ) {
      byte[] next = wanted.peek();
      byte[] held = old.peek();
      int order = order(held, next);
      if (held != null && order < 0) {
        boolean isNamed = unwanted.skipTo(held);
        if (isNamed || staged.replaces(held)) {
          removed.add(held);
          dropped += isNamed ? 0 : 1;
        }
        if (isNamed) {
          unwanted.skipRow(held);
        }
      } else if (next == null) {
        return;
      } else {
        if (order > 0) {
          added.add(next);
        }
        wanted.skipRow(next);
        if (++compared % ROWS_BETWEEN_REPORTS == 0) {
          onProgress.accept(compared);
        }
      }
      if (order <= 0) {
        old.advance();
        stored++;
      }
    }
  }

  /** The end of a stream comes after every row. */
  private static int order(byte @Nullable [] one, byte @Nullable [] other) {
    if (one == null || other == null) {
      return Boolean.compare(one == null, other == null);
    }
    return SortKeys.compareRows(one, other);
  }
}
