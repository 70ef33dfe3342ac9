package org.peerlog.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import org.peerlog.http.format.AnswerLines;
import org.peerlog.http.format.QueryRequest;
import org.peerlog.language.Program;
import org.peerlog.language.Query;
import org.peerlog.language.ast.Term;

/**
 * Loads the classes that an event loop needs for a query, before clients can connect. Otherwise the
 * first request keeps the loop busy for so long that those behind it can miss their deadlines.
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

  /** Enough to have the code compiled that accepts, reads and refuses. See {@link Crowd}. */
  private static final int REFUSALS = 400;

  /** On busy cores they would take many seconds, and the node's copies are needed sooner. */
  private static final long MOST_NANOS = 1_500_000_000;

  private static final int PATIENCE_MILLIS = 10_000;

  private WarmUp() {}

  /**
   * @param port on the loopback address
   */
  static void run(int port) throws IOException {
    long began = System.nanoTime();
    for (int i = 0; i < REFUSALS && System.nanoTime() - began < MOST_NANOS; i++) {
      try (var socket = new Socket(InetAddress.getLoopbackAddress(), port)) {
        socket.setSoTimeout(PATIENCE_MILLIS);
        socket.getOutputStream().write(REQUEST.getBytes(UTF_8));
        var _ = socket.getInputStream().readAllBytes();
      }
    }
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
