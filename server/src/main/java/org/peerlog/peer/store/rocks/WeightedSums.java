package org.peerlog.peer.store.rocks;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Queue;
import java.util.TreeMap;
import java.util.function.LongUnaryOperator;
import org.jspecify.annotations.Nullable;
import org.peerlog.datalog.store.FactHasher;
import org.peerlog.datalog.store.SumScan;
import org.peerlog.datalog.value.ByteWriter;
import org.peerlog.datalog.value.Value;
import org.peerlog.peer.store.rocks.database.Cursor;
import org.peerlog.peer.store.rocks.database.Database;
import org.peerlog.peer.store.rocks.database.MetadataKeys;
import org.peerlog.peer.store.rocks.database.Moment;
import org.peerlog.peer.store.rocks.facts.EventCursor;
import org.peerlog.peer.store.rocks.facts.Events;
import org.peerlog.peer.store.rocks.facts.StoredIndex;
import org.rocksdb.RocksDBException;

/**
 * A {@link SumScan} of one database. An event that adds or removes a fact counts that fact's hash,
 * or takes it back, for the weights of all versions from its own on. So one pass does for any
 * number of versions, with no memory for each.
 *
 * <p>Invariant: in each {@link VersionSpan}, every index of a relation must give the same total,
 * since a query may read any of them.
 */
final class WeightedSums implements SumScan {
  private static final int EVENTS_IN_A_STEP = 4096;

  private record Span(VersionSpan versions, long weight, Map<String, Long> byRelation) {}

  private final Moment moment;
  private final FactHasher hasher;
  private final LongUnaryOperator weightBefore;
  private final Queue<IndexPass> passes = new ArrayDeque<>();
  private final ByteWriter row = new ByteWriter(256);
  private long total;
  private boolean doIndexesAgree = true;
  private int eventsLeft;

  WeightedSums(
      Database database, Progress progress, FactHasher hasher, LongUnaryOperator weightBefore) {
    this.moment = database.hold();
    this.hasher = hasher;
    this.weightBefore = weightBefore;
    Map<Integer, IndexPass> byId = new TreeMap<>();
    try {
      VersionSpan.forEach(moment, progress, (versions, schema) -> plan(versions, schema, byId));
    } catch (RuntimeException e) {
      moment.close();
      throw e;
    }
    passes.addAll(byId.values());
  }

  private void plan(VersionSpan versions, Schema schema, Map<Integer, IndexPass> byId) {
    var span = new Span(versions, weightOf(versions.from(), versions.until()), new HashMap<>());
    if (span.weight != 0) {
      total += span.weight * hasher.ofRules(schema.program().source());
      for (StoredIndex index : schema.indexes()) {
        byId.computeIfAbsent(index.id(), _ -> new IndexPass(index)).spans.add(span);
      }
    }
  }

  private long weightOf(long from, long until) {
    return weightBefore.applyAsLong(until) - weightBefore.applyAsLong(from);
  }

  @Override
  public boolean advance() {
    eventsLeft = EVENTS_IN_A_STEP;
    while (eventsLeft > 0 && passes.peek() instanceof IndexPass pass) {
      if (!moment.scan(pass.index.id(), pass::read)) {
        passes.remove().end();
      }
    }
    return !passes.isEmpty();
  }

  @Override
  public OptionalLong finish() {
    while (!passes.isEmpty()) {
      var _ = advance();
    }
    return doIndexesAgree ? OptionalLong.of(total) : OptionalLong.empty();
  }

  @Override
  public void close() {
    moment.close();
  }

  /** The events of one index, for the spans that have it. */
  private final class IndexPass {
    final StoredIndex index;
    final List<Span> spans = new ArrayList<>();
    private byte @Nullable [] resume;

    // These are by span, and are made at the first read.
    private long[] untils = {};
    private long[] changeAtStart = {};
    private long[] weightedChangeWithin = {};

    IndexPass(StoredIndex index) {
      this.index = index;
    }

    /** It stops between facts, and returns whether any is left. */
    boolean read(Cursor cursor) throws RocksDBException {
      byte[] space = MetadataKeys.space(index.id());
      if (resume == null) {
        resume = space;
        untils = spans.stream().mapToLong(span -> span.versions.until()).toArray();
        changeAtStart = new long[untils.length + 1];
        weightedChangeWithin = new long[untils.length];
      }
      var events = new EventCursor(cursor, index, space, resume);
      byte[] event = events.next();
      while (event != null && eventsLeft > 0) {
        byte[] fact = event;
        long hash = hashOf(fact);
        for (boolean holds = false; event != null && Events.sameFact(event, fact); eventsLeft--) {
          long stamp = Events.stamp(event);
          if (holds != Events.added(stamp)) {
            holds = !holds;
            count(Events.version(stamp), holds ? hash : -hash);
          }
          event = events.next();
        }
      }
      if (event != null) {
        resume = event;
      }
      return event != null;
    }

    private long hashOf(byte[] event) {
      row.clear();
      for (Value cell : index.factOf(event)) {
        row.putValue(cell);
      }
      return hasher.ofFact(index.relation(), row.array(), 0, row.size());
    }

    private void count(long version, long change) {
      int found = Arrays.binarySearch(untils, version);
      int span = found >= 0 ? found + 1 : -found - 1;
      if (span < untils.length && version > spans.get(span).versions.from()) {
        weightedChangeWithin[span] += change * weightOf(version, untils[span]);
        span++;
      }
      changeAtStart[span] += change;
    }

    void end() {
      long atStart = 0;
      for (int i = 0; i < untils.length; i++) {
        Span span = spans.get(i);
        atStart += changeAtStart[i];
        long sum = atStart * span.weight + weightedChangeWithin[i];
        if (span.byRelation.put(index.relation(), sum) instanceof Long other) {
          doIndexesAgree &= other == sum;
        } else {
          total += sum;
        }
      }
    }
  }
}
