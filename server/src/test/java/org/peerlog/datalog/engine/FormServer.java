package org.peerlog.datalog.engine;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.peerlog.datalog.engine.api.Queries;
import org.peerlog.datalog.engine.api.Verdict;
import org.peerlog.datalog.value.Dates;
import org.peerlog.datalog.value.Row;
import org.peerlog.datalog.value.Value;
import org.peerlog.server.http.format.AnswerLines;
import org.peerlog.supply.form.SummaryAnswer;

/** Answers forms over HTTP from simulated {@link Peers}, so that the real clients can ask them. */
final class FormServer implements AutoCloseable {
  private final HttpServer server;
  private final Supplier<Forms> forms;

  FormServer(Supplier<Forms> forms) throws IOException {
    this.forms = forms;
    server =
        HttpServer.create(
            new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0, "/", this::answer);
    server.start();
  }

  URI url() {
    return URI.create("http://127.0.0.1:" + server.getAddress().getPort());
  }

  private void answer(HttpExchange exchange) throws IOException {
    try (exchange) {
      String path = exchange.getRequestURI().getPath();
      if (path.endsWith("/forms")) { // It offers no recalls.
        send(exchange, "{\"forms\": [{\"name\": \"portfolio\"}]}");
        return;
      }
      if (path.endsWith("/members")) {
        send(
            exchange,
            new ObjectMapper().writeValueAsString(Map.of("members", forms.get().memberNames())));
        return;
      }
      JsonNode request = new ObjectMapper().readTree(exchange.getRequestBody());
      if (request.has("query")) { // The monitor lists the products.
        Peers.Answer answer = forms.get().peers.asAuditor(request.path("query").asText());
        var lines = new AnswerLines(List.of("Product"));
        answer.cells.forEach(row -> lines.row(Row.of(row.toArray(Value[]::new))));
        send(exchange, lines, answer.verdict());
        return;
      }
      List<String> parameters = new ArrayList<>();
      request
          .path("parameters")
          .forEachEntry((name, value) -> parameters.addAll(List.of(name, value.asText())));
      Forms now = forms.get();
      Forms.Filled filled =
          now.fill(now.form(request.path("form").asText(), parameters.toArray(String[]::new)));
      var ends =
          new BothEnds(new AnswerLines(filled.summary().columns()), new CompletableFuture<>());
      var summed =
          new SummaryAnswer(ends, filled.summary(), filled::summary, Value.of("a"), () -> false);
      summed.start(ends);
      summed.verdict(filled.answer().verdict());
      send(exchange, ends.lines, ends.end.join());
    }
  }

  private static void send(HttpExchange exchange, String json) throws IOException {
    byte[] body = json.getBytes(UTF_8);
    exchange.sendResponseHeaders(200, body.length);
    exchange.getResponseBody().write(body);
  }

  private static void send(HttpExchange exchange, AnswerLines lines, Verdict verdict)
      throws IOException {
    ByteBuffer body = lines.finish(verdict, Dates.TODAY, null, false, null);
    exchange.getResponseHeaders().add("Content-Type", "application/x-ndjson");
    exchange.sendResponseHeaders(200, body.remaining());
    exchange.getResponseBody().write(body.array(), body.arrayOffset(), body.remaining());
  }

  @Override
  public void close() {
    server.stop(0);
  }

  /** Stands for a query that has ended, and for its client. */
  private record BothEnds(AnswerLines lines, CompletableFuture<Verdict> end)
      implements Queries.Admitted, Queries.Client {
    @Override
    public void rows(List<Row> rows) {
      rows.forEach(lines::row);
    }

    @Override
    public void verdict(Verdict verdict) {
      end.complete(verdict);
    }

    @Override
    public long queryId() {
      return 1;
    }

    @Override
    public void start(Queries.Client client) {}

    @Override
    public void cancel() {}

    @Override
    public void confirmed() {}

    @Override
    public void refused(Queries.Busy busy) {}
  }
}
