package org.peerlog.server.http.query;

import io.vertx.core.Future;
import io.vertx.core.http.HttpHeaders;
import io.vertx.core.http.HttpServerResponse;
import java.nio.ByteBuffer;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.peerlog.datalog.engine.api.Verdict;
import org.peerlog.datalog.engine.api.Wait;
import org.peerlog.datalog.value.Row;
import org.peerlog.datalog.value.RowBlock;
import org.peerlog.server.http.exchange.Call;

/** How one answer is written. It is used on the event loop, unless a method says not. */
interface AnswerFormat {
  /** If not, nothing is sent before the verdict, and an incomplete answer is an error. */
  boolean hasVerdict();

  /** Pays for what it will keep of so many more rows. Any thread may call. */
  default void reserve(int rows) {}

  /** Hears of each row as it is found, on the query's worker. */
  default void found(Row row) {}

  default void found(RowBlock rows) {}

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

  /** Whether this is the first type that the request accepts. */
  static boolean isWanted(Call call, String mediaType) {
    String accepted = call.exchange().request().getHeader(HttpHeaders.ACCEPT);
    return accepted != null
        && accepted.regionMatches(true, 0, mediaType, 0, mediaType.length())
        && (accepted.length() == mediaType.length()
            || ",; ".indexOf(accepted.charAt(mediaType.length())) >= 0);
  }
}
