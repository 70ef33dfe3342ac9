package org.peerlog.server.http.query;

import io.vertx.core.Future;
import io.vertx.core.http.HttpHeaders;
import io.vertx.core.http.HttpMethod;
import io.vertx.core.http.HttpServerResponse;
import java.nio.ByteBuffer;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.peerlog.datalog.engine.api.Verdict;
import org.peerlog.datalog.engine.api.Wait;
import org.peerlog.datalog.value.RowBlock;
import org.peerlog.server.http.exchange.Call;
import org.peerlog.server.http.format.AnswerLines;
import org.peerlog.server.http.format.QueryRequest;

/** An answer as lines of JSON or as one document, which is signed if the request asks for that. */
final class JsonAnswer implements AnswerFormat {
  private static final String LINES = "application/x-ndjson";
  private static final String DOCUMENT = "application/json";

  private final boolean isDocument;
  private final AnswerLines lines;
  private final QueryRequest request;
  private final String queryId;
  private final @Nullable AnswerSeal seal;

  JsonAnswer(
      Call call,
      QueryRequest request,
      List<String> columns,
      String queryId,
      AnswerStream.Shared shared) {
    this.isDocument =
        call.exchange().request().method().equals(HttpMethod.POST)
            ? AnswerFormat.isWanted(call, DOCUMENT)
            : !AnswerFormat.isWanted(call, LINES);
    this.lines = new AnswerLines(columns, isDocument);
    this.request = request;
    this.queryId = queryId;
    this.seal =
        request.toSign() instanceof QueryRequest.AsWritten question
            ? new AnswerSeal(call, request, question, columns, shared.signer().get())
            : null;
  }

  String contentType() {
    return isDocument ? DOCUMENT : LINES;
  }

  @Override
  public boolean hasVerdict() {
    return true;
  }

  @Override
  public void reserve(int rows) {
    if (seal != null) {
      seal.reserve(rows);
    }
  }

  @Override
  public boolean showsProgress() {
    return !isDocument;
  }

  @Override
  public void progress(long parts) {
    lines.progress(parts);
  }

  @Override
  public void begin(HttpServerResponse response, boolean isOnlyPart) {
    response.putHeader(HttpHeaders.CONTENT_TYPE, contentType()).setChunked(!isOnlyPart);
  }

  @Override
  public ByteBuffer part(RowBlock rows, @Nullable List<Wait> waiting) {
    add(rows, waiting);
    return lines.take();
  }

  @Override
  public Future<ByteBuffer> lastPart(RowBlock rows, @Nullable List<Wait> waiting, Verdict verdict) {
    add(rows, waiting);
    return seal == null
        ? Future.succeededFuture(finish(verdict, null))
        : seal.sign(verdict).map(signed -> finish(verdict, signed));
  }

  private void add(RowBlock rows, @Nullable List<Wait> waiting) {
    lines.rows(rows);
    if (seal != null) {
      seal.sent(rows);
    }
    if (waiting != null && !isDocument) {
      lines.waiting(waiting);
    }
  }

  private ByteBuffer finish(Verdict verdict, AnswerLines.@Nullable Signed signed) {
    if (request.form() != null) {
      lines.endAsForm(request.form().admitted());
    }
    return lines.finish(verdict, request.today(), queryId, request.profile(), signed);
  }
}
