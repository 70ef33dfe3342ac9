package org.peerlog.server.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.lang.management.ManagementFactory;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import org.peerlog.datalog.engine.api.AnswerListener;
import org.peerlog.datalog.value.Row;
import org.peerlog.datalog.value.Value;

/**
 * The event loop's CPU time for one request on an open connection, with no engine or disk behind
 * it. Run {@code PEERLOG_LOG=WARN tools/test-java org.peerlog.server.http.RequestBenchmark}.
 */
final class RequestBenchmark {
  private static final int BATCHES = 500;
  private static final List<Row> TWO_ROWS =
      List.of(
          Row.of(Value.of(1), Value.of("P-7000001 maker-17 certified")),
          Row.of(Value.of(2), Value.of("P-7000002 maker-9 certified")));

  private interface Round {
    void play() throws Exception;
  }

  private RequestBenchmark() {}

  static void main() throws Exception {
    Path folder = Files.createTempDirectory("requests");
    try (var api = new TestApi(folder, TestApi.ROOMY);
        Socket client = api.connect("")) {
      var in = new BufferedReader(new InputStreamReader(client.getInputStream(), UTF_8));
      byte[] write = request(api, "/facts", "{\"add\": {\"e\": [[1, \"P-7000001\"]]}}");
      byte[] query = request(api, "/query", TestApi.QUERY);
      measure(
          "a write",
          10_000,
          () -> {
            client.getOutputStream().write(write);
            readUntil(in, "{\"version\"");
            api.copy.writes.clear();
          });
      measure(
          "an answer of 500 batches",
          500,
          () -> {
            client.getOutputStream().write(query);
            AnswerListener listener = api.asked().listener();
            for (int i = 0; i < BATCHES; i++) {
              listener.rows(TWO_ROWS);
            }
            listener.verdict(TestApi.COMPLETE);
            readUntil(in, "{\"status\"");
          });
    } finally {
      try (Stream<Path> files = Files.walk(folder)) {
        for (Path path : files.toList().reversed()) {
          Files.delete(path);
        }
      }
    }
  }

  private static byte[] request(TestApi api, String path, String body) {
    String head = api.head(path, "Content-Length: " + body.length());
    return (head.replace("Connection: close\r\n", "") + body).getBytes(UTF_8);
  }

  private static void readUntil(BufferedReader in, String start) throws IOException {
    while (!in.readLine().startsWith(start)) {}
  }

  private static void measure(String name, int requests, Round round) throws Exception {
    var micros = new double[5];
    for (int pass = -4; pass < micros.length; pass++) {
      long start = eventLoopNanos();
      for (int i = 0; i < requests; i++) {
        round.play();
      }
      micros[Math.max(pass, 0)] = (eventLoopNanos() - start) / 1e3 / requests;
    }
    Arrays.sort(micros);
    System.out.printf("%-28s %6.0f us (%.0f to %.0f)%n", name, micros[2], micros[0], micros[4]);
  }

  private static long eventLoopNanos() {
    return Thread.getAllStackTraces().keySet().stream()
        .filter(thread -> thread.getName().startsWith("vert.x-eventloop"))
        .mapToLong(
            thread -> ManagementFactory.getThreadMXBean().getThreadCpuTime(thread.threadId()))
        .sum();
  }
}
