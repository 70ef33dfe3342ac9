package org.peerlog.http.query;

import io.vertx.core.http.HttpHeaders;
import io.vertx.core.http.HttpServerResponse;
import java.nio.ByteBuffer;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.peerlog.engine.api.Verdict;
import org.peerlog.engine.api.Wait;
import org.peerlog.http.format.AnswerLines;
import org.peerlog.http.format.QueryRequest;
import org.peerlog.value.Row;

/** How one answer is written. It is used on the event loop, unless a method says not. */
interface AnswerFormat {
  /** If not, nothing is sent before the verdict, and an incomplete answer is an error. */
  boolean hasVerdict();

  /** Hears of each row as it is found, on the query's worker. */
  default void found(Row row) {}

  /** Sets the headers, before the first part. */
  void begin(HttpServerResponse response, boolean isOnlyPart);

  /**
   * The next part of the body.
   *
   * @param waiting null if those peers have not changed
   * @param verdict null unless this is the last part
   */
  ByteBuffer part(List<Row> rows, @Nullable List<Wait> waiting, @Nullable Verdict verdict);

  /** Lines of JSON. */
  record JsonLines(AnswerLines lines, QueryRequest request, String queryId)
      implements AnswerFormat {
    static final String CONTENT_TYPE = "application/x-ndjson";

    @Override
    public boolean hasVerdict() {
      return true;
    }

    @Override
    public void begin(HttpServerResponse response, boolean isOnlyPart) {
      response.putHeader(HttpHeaders.CONTENT_TYPE, CONTENT_TYPE).setChunked(!isOnlyPart);
    }

    @Override
    public ByteBuffer part(
        List<Row> rows, @Nullable List<Wait> waiting, @Nullable Verdict verdict) {
      rows.forEach(lines::row);
      if (waiting != null) {
        lines.waiting(waiting);
      }
      return verdict == null
          ? lines.take()
          : lines.finish(verdict, request.today(), queryId, request.profile());
    }
  }
}
