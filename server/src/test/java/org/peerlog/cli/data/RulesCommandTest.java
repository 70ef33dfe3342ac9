package org.peerlog.cli.data;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import picocli.CommandLine;

class RulesCommandTest {
  /** A copy that is still meeting its partner may have found both empty when the rules arrive. */
  @ParameterizedTest(name = "{0}, afresh: {1}")
  @CsvSource({
    "serving, false, true",
    "conflict, false, false",
    "waiting_for_partner, false, false",
    "catching_up, false, false",
    "conflict, true, true"
  })
  void noRoutineInstallBeginsAnEmptiedPeerAfresh(
      String state, boolean afresh, boolean isSent, @TempDir Path folder) throws IOException {
    var wasSent = new AtomicBoolean();
    var node = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    node.createContext(
        "/",
        exchange -> {
          wasSent.compareAndSet(false, exchange.getRequestMethod().equals("PUT"));
          byte[] reply = "{\"state\": \"%s\", \"version\": 0}".formatted(state).getBytes(UTF_8);
          exchange.sendResponseHeaders(200, reply.length);
          try (var body = exchange.getResponseBody()) {
            body.write(reply);
          }
        });
    node.start();
    try {
      Path rules = Files.writeString(folder.resolve("rules.dl"), ".decl n(x: int).");
      String url = "http://localhost:%d/v1/peers/acme".formatted(node.getAddress().getPort());
      var words =
          new ArrayList<>(List.of("install", rules.toString(), "--url", url, "--token", "token"));
      if (afresh) {
        words.add("--afresh");
      }
      int exit =
          new CommandLine(new RulesCommand())
              .setExecutionExceptionHandler((_, _, _) -> 1)
              .execute(words.toArray(String[]::new));
      assertThat(wasSent.get()).isEqualTo(isSent);
      assertThat(exit).isEqualTo(isSent ? 0 : 1);
    } finally {
      node.stop(0);
    }
  }
}
