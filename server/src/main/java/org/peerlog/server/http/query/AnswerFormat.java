package org.peerlog.server.http.query;

import io.vertx.core.Future;
import io.vertx.core.http.HttpServerResponse;
import io.vertx.ext.web.MIMEHeader;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.peerlog.datalog.engine.api.Verdict;
import org.peerlog.datalog.engine.api.Wait;
import org.peerlog.datalog.value.Row;
import org.peerlog.datalog.value.RowBlock;
import org.peerlog.server.http.exchange.Call;

/** How one answer is written. It is used on the event loop, unless a method says not. */
interface AnswerFormat {
  Set<String> CHOICES = Set.of("application/x-ndjson", "application/json", "text/csv", "*/*");

  /** If not, nothing is sent before the verdict, and an incomplete answer is an error. */
  boolean hasVerdict();

  /** Pays for what it will keep of so many more rows. Any thread may call. */
  default void reserve(int rows) {}

  /** Hears of each row as it is found, on the query's worker. */
  default void found(Row row) {}

  default void found(RowBlock rows) {}

  /** Any thread may call. */
  default boolean showsProgress() {
    return false;
  }

  /** Begins the next part with a line that says how many parts a long walk has read. */
  default void progress(long parts) {}

  /** Sets the headers, before the first part. */
  void begin(HttpServerResponse response, boolean isOnlyPart);

  /**
   * The next part of the body.
   *
   * @param waiting null if those peers have not changed
   */
  ByteBuffer part(RowBlock rows, @Nullable List<Wait> waiting);

  default Future<ByteBuffer> lastPart(
      RowBlock rows, @Nullable List<Wait> waiting, Verdict verdict) {
    return Future.succeededFuture(part(rows, waiting));
  }

  /** Whether the request prefers this type to an answer's other types, and to any type at all. */
  static boolean isWanted(Call call, String mediaType) {
    for (MIMEHeader accepted : call.exchange().acceptedTypes()) {
      String type = accepted.value().strip().toLowerCase(Locale.ROOT);
      if (accepted.weight() > 0 && CHOICES.contains(type)) {
        return type.equals(mediaType);
      }
    }
    return false;
  }
}
