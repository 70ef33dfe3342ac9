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
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import picocli.CommandLine;

class RulesCommandTest {
  @ParameterizedTest(name = "afresh: {0}")
  @CsvSource({"false, /v1/peers/acme/rules", "true, /v1/peers/acme/rules?afresh=true"})
  void anInstallAsksToBeginAfreshOnlyWithTheFlag(
      boolean afresh, String address, @TempDir Path folder) throws IOException {
    var sent = new CopyOnWriteArrayList<String>();
    var node = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    node.createContext(
        "/",
        exchange -> {
          if (exchange.getRequestMethod().equals("PUT")) {
            sent.add(exchange.getRequestURI().toString());
          }
          byte[] reply = "{\"version\": 1}".getBytes(UTF_8);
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
      assertThat(sent).containsExactly(address);
      assertThat(exit).isZero();
    } finally {
      node.stop(0);
    }
  }
}
