package org.peerlog.http.query;

import com.fasterxml.jackson.databind.node.ArrayNode;
import io.vertx.core.Future;
import io.vertx.core.http.HttpHeaders;
import io.vertx.core.http.HttpServerResponse;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.peerlog.engine.api.Missing;
import org.peerlog.engine.api.Queries;
import org.peerlog.engine.api.Verdict;
import org.peerlog.http.exchange.Call;
import org.peerlog.http.exchange.Exchange;
import org.peerlog.http.exchange.Json;
import org.peerlog.http.exchange.Refusal;
import org.peerlog.http.format.CsvLines;
import org.peerlog.http.format.QueryRequest;
import org.peerlog.memory.MemoryAccount;
import org.peerlog.value.Row;
import org.peerlog.value.Value;

/**
 * One answer as CSV. That format has no place for a verdict, so the whole answer is held, in the
 * request's memory account, until the verdict is known.
 *
 * <p>Invariant: only a complete answer gets the status 200, and its length is sent first. So no
 * client can take an incomplete answer, or a download that was cut short, for the whole.
 */
final class CsvAnswer implements Queries.Client {
  private static final String MEDIA_TYPE = "text/csv";
  private static final int CHUNK_BYTES = 32 << 10;

  private final Call call;
  private final QueryRequest request;
  private final List<String> columns;
  private final AnswerStream.Shared shared;
  private final MemoryAccount memory;
  private final CompletableFuture<Verdict> outcome = new CompletableFuture<>();

  /** All lines but the header. Only the last chunk has room left. Guarded by this. */
  private final List<ByteBuffer> chunks = new ArrayList<>();

  CsvAnswer(Call call, QueryRequest request, List<String> columns, AnswerStream.Shared shared) {
    this.call = call;
    this.request = request;
    this.columns = columns;
    this.shared = shared;
    this.memory = call.exchange().memory();
  }

  /** Whether CSV is the first type that the request accepts. */
  static boolean isWanted(Call call) {
    String accepted = call.exchange().request().getHeader(HttpHeaders.ACCEPT);
    return accepted != null && accepted.regionMatches(true, 0, MEDIA_TYPE, 0, MEDIA_TYPE.length());
  }

  /** Call it on the event loop. */
  Future<?> start(Queries.Admitted query) {
    Exchange exchange = call.exchange();
    query.start(this);
    exchange.onInterrupt(outcome::completeExceptionally);
    Duration patience = request.deadline().plus(AnswerStream.GRACE).minus(exchange.sinceArrival());
    Verdict late = AnswerStream.unfinished(call, Missing.Reason.DEADLINE, AnswerStream.TOO_BUSY, 0);
    return exchange
        .await(outcome.completeOnTimeout(late, patience.toMillis(), TimeUnit.MILLISECONDS))
        .andThen(_ -> query.cancel())
        .compose(verdict -> reply(verdict, HexFormat.of().toHexDigits(query.queryId())));
  }

  @Override
  public synchronized void rows(List<Row> rows) {
    for (Row row : rows) {
      long work = (long) CsvLines.WORK_PER_BYTE * row.length();
      memory.reserve(work);
      append(CsvLines.row(row));
      memory.release(work);
    }
  }

  private void append(byte[] line) {
    if (chunks.isEmpty() || chunks.getLast().remaining() < line.length) {
      int size = Math.max(CHUNK_BYTES, line.length);
      memory.reserve(2L * size); // The socket makes a copy.
      chunks.add(ByteBuffer.allocate(size));
    }
    chunks.getLast().put(line);
  }

  @Override
  public void verdict(Verdict verdict) {
    outcome.complete(verdict);
  }

  @Override
  public void refused(Queries.Busy busy) {
    outcome.completeExceptionally(Refusal.busy(busy.retryAfter()));
  }

  @Override
  public void confirmed() {}

  private synchronized Future<?> reply(Verdict verdict, String queryId) {
    if (AnswerStream.hasLostItsCopy(call, verdict)) {
      throw AnswerStream.askOtherCopy();
    }
    if (verdict.isBusy()) {
      throw Refusal.crowdedOut();
    }
    shared.noteEnd(call, queryId, verdict);
    if (!verdict.isComplete()) {
      throw refusal(verdict);
    }
    List<ByteBuffer> body = new ArrayList<>();
    if (columns.isEmpty()) {
      body.add(ByteBuffer.wrap(CsvLines.header(List.of("Result"))));
      body.add(ByteBuffer.wrap(CsvLines.row(Row.of(Value.of(String.valueOf(!chunks.isEmpty()))))));
    } else {
      body.add(ByteBuffer.wrap(CsvLines.header(columns)));
      chunks.forEach(chunk -> body.add(chunk.flip()));
    }
    HttpServerResponse response =
        call.exchange()
            .response()
            .putHeader(HttpHeaders.CONTENT_TYPE, MEDIA_TYPE + "; charset=utf-8")
            .putHeader("Peerlog-Today", request.today().toString())
            .putHeader("Peerlog-Query-Id", queryId);
    return call.exchange().sent(response.end(AnswerStream.wrap(body)));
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
