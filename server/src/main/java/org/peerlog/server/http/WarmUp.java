package org.peerlog.server.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.peerlog.datalog.language.Program;
import org.peerlog.datalog.language.Query;
import org.peerlog.datalog.language.ast.Term;
import org.peerlog.server.http.format.AnswerLines;
import org.peerlog.server.http.format.QueryRequest;

/**
 * Rehearses a crowd before clients can connect. Until its code is compiled, even a refusal takes a
 * millisecond, and the first query that is read holds up all those behind it.
 */
final class WarmUp {
  private static final String BODY =
      """
      {"query": "p(X) :- q@a(X, 1), not r@b(X), X != \\"c\\". ?- p(X), N = count { Y : q@X(Y, _) }.",
       "deadline_ms": 1000}\
      """;

  private static final String REQUEST =
      "POST /v1/peers/a/query HTTP/1.1\r\nHost: a\r\nConnection: close\r\nContent-Length: %d\r\n\r\n%s"
          .formatted(BODY.length(), BODY);

  private static final byte[] REQUEST_WITH_A_TOKEN =
      REQUEST.replace("Connection: close", "Authorization: Bearer a").getBytes(UTF_8);

  private static final int WAVES = 15;
  private static final int CLIENTS_IN_A_WAVE = 8;
  private static final int REQUESTS_OF_A_CLIENT = 6;

  private static final int PATIENCE_MILLIS = 10_000;

  private WarmUp() {}

  /**
   * @param port on the loopback address
   * @param limit on busy cores it would take many seconds, and the node's copies are needed sooner
   */
  static void run(int port, Duration limit) throws IOException {
    long began = System.nanoTime();
    for (int i = 0; i < WAVES && System.nanoTime() - began < limit.toNanos(); i++) {
      sendWave(port);
    }
    readAQuery();
    // Or the crowd waits while one core moves all that the start has made into untouched memory.
    // With more cores that is quick, and their collector would shrink the heap here.
    if (Runtime.getRuntime().availableProcessors() == 1) {
      System.gc();
    }
  }

  /** Its clients ask together, since on a busy core each hand-over waits for a turn. */
  private static void sendWave(int port) throws IOException {
    List<Socket> clients = new ArrayList<>();
    try {
      while (clients.size() < CLIENTS_IN_A_WAVE) {
        clients.add(new Socket(InetAddress.getLoopbackAddress(), port));
        clients.getLast().setSoTimeout(PATIENCE_MILLIS);
      }
      var reply = new byte[1024];
      for (int i = 0; i < REQUESTS_OF_A_CLIENT; i++) {
        for (Socket client : clients) {
          client.getOutputStream().write(REQUEST_WITH_A_TOKEN);
        }
        for (Socket client : clients) {
          var _ = client.getInputStream().read(reply);
        }
      }
      for (Socket client : clients) {
        client.getOutputStream().write(REQUEST.getBytes(UTF_8));
      }
      for (Socket client : clients) {
        var _ = client.getInputStream().readAllBytes();
      }
    } finally {
      for (Socket client : clients) {
        client.close();
      }
    }
  }

  private static void readAQuery() {
    QueryRequest request =
        QueryRequest.read(
            BODY.getBytes(UTF_8),
            (_, _) -> {
              throw new IllegalStateException("the request names no form");
            });
    Query query = Query.parse(request.query(), Program.EMPTY);
    var _ = new AnswerLines(query.columns().stream().map(Term.Variable::name).toList()).take();
  }
}
