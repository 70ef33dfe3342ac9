package org.peerlog.cli.data;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import picocli.CommandLine;

class NewPeerTest {
  private static final String OWN_RULES = ".decl part(id: text).";

  /** The peer says that it is new, and has its owner's rules by the time that a write arrives. */
  @Test
  void aLoadDoesNotReplaceRulesThatHaveJustBeenInstalled(@TempDir Path folder) throws IOException {
    var rules = new AtomicReference<>(OWN_RULES);
    var node = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    node.createContext(
        "/",
        exchange -> {
          String body = new String(exchange.getRequestBody().readAllBytes(), UTF_8);
          String reply = "{\"state\": \"serving\", \"role\": \"primary\", \"version\": 0}";
          boolean conflicts = "if_version=0".equals(exchange.getRequestURI().getQuery());
          if (exchange.getRequestMethod().equals("PUT") && !conflicts) {
            rules.set(body);
          } else if (exchange.getRequestURI().getPath().endsWith("/rules") && !conflicts) {
            reply = rules.get();
          }
          exchange.sendResponseHeaders(conflicts ? 409 : 200, 0);
          try (var out = exchange.getResponseBody()) {
            out.write(reply.getBytes(UTF_8));
          }
        });
    node.start();
    try {
      Path parts = Files.writeString(folder.resolve("part.csv"), "id\nWING\n");
      String url = "http://localhost:%d/v1/peers/acme".formatted(node.getAddress().getPort());
      var failure = new AtomicReference<Exception>();
      new CommandLine(new LoadCommand())
          .setExecutionExceptionHandler(
              (problem, _, _) -> {
                failure.set(problem);
                return 1;
              })
          .execute(parts.toString(), "--url", url, "--token", "token");
      assertThat(rules.get()).isEqualTo(OWN_RULES);
      assertThat(failure.get()).hasMessageContaining("was given other rules meanwhile");
    } finally {
      node.stop(0);
    }
  }
}
