package org.peerlog.peer.store.load;

import static java.util.Objects.requireNonNull;

import java.util.function.LongConsumer;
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

  final Snapshot before;
  final Run added;
  final Run removed;

  /** Of the removed rows, those that no section named. */
  long dropped;

  /** How many rows were stored, if a section replaces any. */
  long stored;

  RelationDifference(
      StagedRelation staged, Snapshot before, SortSpace space, LongConsumer onProgress) {
    this.before = before;
    added = space.newRun();
    removed = space.newRun();
    var old = new StoredKeys(before, staged.shape.relation(), space::pause);
    if (staged.replacesAny()) {
      merge(staged, old, onProgress);
    } else {
      lookUp(staged, old, onProgress);
    }
    added.finish();
    removed.finish();
  }

  /** Only the rows that it names can change. */
  private void lookUp(StagedRelation staged, SortedKeys old, LongConsumer onProgress) {
    SortedKeys wanted = staged.wanted.keys();
    SortedKeys unwanted = staged.unwanted.keys();
    for (long compared = 0; ; ) {
      byte[] next = wanted.peek();
      byte[] gone = unwanted.peek();
      int order = order(next, gone);
      if (gone != null && order >= 0) {
        if (order > 0 && old.skipTo(gone)) {
          removed.add(requireNonNull(old.peek()));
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
