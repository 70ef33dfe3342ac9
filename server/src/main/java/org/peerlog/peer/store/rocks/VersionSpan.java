package org.peerlog.peer.store.rocks;

import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;
import org.peerlog.peer.store.rocks.database.Database;
import org.peerlog.peer.store.rocks.database.MetadataKeys;
import org.peerlog.peer.store.rocks.database.Moment;

/**
 * Retained versions that can be read, and that have the same {@link Schema}.
 *
 * @param until the first version after them
 */
record VersionSpan(long from, long until) {
  /** In order, with only one schema in memory at a time. */
  static void forEach(Moment moment, Progress progress, BiConsumer<VersionSpan, Schema> visitor) {
    var _ =
        moment.iterate(
            records -> {
              byte[] kind = MetadataKeys.SCHEMA.prefix();
              @Nullable Schema schema = Schema.empty();
              long installed = 0;
              for (records.seek(kind); Database.isAt(records, kind); records.next()) {
                long next = MetadataKeys.version(records.key());
                visit(installed, next, schema, progress, visitor);
                schema = Schema.decodeIfReadable(next, records.value());
                installed = next;
              }
              visit(installed, Long.MAX_VALUE, schema, progress, visitor);
              return kind;
            });
  }

  private static void visit(
      long installed,
      long replaced,
      @Nullable Schema schema,
      Progress progress,
      BiConsumer<VersionSpan, Schema> visitor) {
    long from = Math.max(installed, progress.oldestVersion());
    long until = Math.min(replaced, progress.lastVersion() + 1);
    if (schema != null && from < until) {
      visitor.accept(new VersionSpan(from, until), schema);
    }
  }

  /** See {@link org.peerlog.datalog.store.Contents#readableVersions}. */
  static LongPredicate readableIn(Database database, Progress progress) {
    NavigableMap<Long, Long> ends = new TreeMap<>();
    try (Moment moment = database.hold()) {
      forEach(moment, progress, (span, _) -> ends.put(span.from, span.until));
    }
    return version -> {
      var span = ends.floorEntry(version);
      return span != null && version < span.getValue();
    };
  }
}
