package org.peerlog.server.http.query;

import com.fasterxml.jackson.databind.node.ArrayNode;
import io.vertx.core.http.HttpHeaders;
import io.vertx.core.http.HttpServerResponse;
import java.nio.ByteBuffer;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.peerlog.datalog.engine.api.Missing;
import org.peerlog.datalog.engine.api.Verdict;
import org.peerlog.datalog.engine.api.Wait;
import org.peerlog.datalog.value.ByteWriter;
import org.peerlog.datalog.value.Date;
import org.peerlog.datalog.value.Row;
import org.peerlog.datalog.value.RowBlock;
import org.peerlog.datalog.value.Value;
import org.peerlog.server.http.exchange.Call;
import org.peerlog.server.http.exchange.Json;
import org.peerlog.server.http.exchange.Refusal;
import org.peerlog.server.http.format.CsvLines;

/**
 * One answer as CSV. That format has no place for a verdict, so the whole answer is held until the
 * verdict is known.
 *
 * <p>Invariant: only a complete answer gets the status 200, and its length is sent first. So no
 * client can take an incomplete answer, or a download that was cut short, for the whole.
 */
final class CsvAnswer implements AnswerFormat {
  private static final String MEDIA_TYPE = "text/csv";

  private final boolean hasColumns;
  private final Date today;
  private final String queryId;
  private final ByteWriter out = new ByteWriter(256);
  private long rowBytes;

  CsvAnswer(List<String> columns, Date today, String queryId) {
    this.hasColumns = !columns.isEmpty();
    this.today = today;
    this.queryId = queryId;
    put(CsvLines.header(hasColumns ? columns : List.of("Result")));
  }

  /** Whether CSV is the first type that the request accepts. */
  static boolean isWanted(Call call) {
    return AnswerFormat.isWanted(call, MEDIA_TYPE);
  }

  @Override
  public boolean hasVerdict() {
    return false;
  }

  @Override
  public void found(Row row) {
    rowBytes += CsvLines.row(row).length;
  }

  @Override
  public void found(RowBlock rows) {
    rows.forEach(this::found);
  }

  @Override
  public void begin(HttpServerResponse response, boolean isOnlyPart) {
    if (!hasColumns) {
      put(CsvLines.row(Row.of(Value.of(String.valueOf(rowBytes > 0)))));
    }
    response
        .putHeader(HttpHeaders.CONTENT_TYPE, MEDIA_TYPE + "; charset=utf-8")
        .putHeader(
            HttpHeaders.CONTENT_LENGTH, Long.toString(out.size() + (hasColumns ? rowBytes : 0)))
        .putHeader("Peerlog-Today", today.toString())
        .putHeader("Peerlog-Query-Id", queryId);
  }

  @Override
  public ByteBuffer part(RowBlock rows, @Nullable List<Wait> waiting) {
    if (hasColumns) {
      rows.forEach(row -> put(CsvLines.row(row)));
    }
    ByteBuffer part = ByteBuffer.wrap(out.toArray());
    out.clear();
    return part;
  }

  private void put(byte[] line) {
    out.putRaw(line, 0, line.length);
  }

  /** The error that is sent in place of an incomplete answer. */
  static Refusal refusal(Verdict verdict) {
    ArrayNode all = Json.object().arrayNode();
    for (Missing each : verdict.missing()) {
      all.addObject()
          .put("peer", each.peer())
          .put("reason", each.reason().code())
          .put("detail", each.detail());
    }
    Missing first = verdict.missing().getFirst();
    return Refusal.incomplete(
        "the answer is incomplete (%s: %s, %s), and CSV has no way to say so; ask again, or ask for JSON to get the rows that were found"
            .formatted(first.peer(), first.reason().code(), first.detail()),
        all);
  }
}
