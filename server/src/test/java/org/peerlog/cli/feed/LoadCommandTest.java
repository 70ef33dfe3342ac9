package org.peerlog.cli.feed;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.peerlog.cli.output.Failure;
import picocli.CommandLine;

class LoadCommandTest {
  @ParameterizedTest
  @CsvSource({"400, 2, true", "429, 4, false", "401, 1, false", "503, 1, false"})
  void onlyAMistakeInTheFileIsBlamedOnTheFile(
      int status, int exitCode, boolean blamesFile, @TempDir Path folder) throws IOException {
    var node = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    node.createContext(
        "/",
        exchange -> {
          exchange.getRequestBody().readAllBytes();
          boolean isUpload = exchange.getRequestMethod().equals("POST");
          String reply =
              isUpload
                  ? "{\"error\": {\"message\": \"no\"%s}}"
                      .formatted(status == 400 ? ", \"problems\": [{\"message\": \"no\"}]" : "")
                  : exchange.getRequestURI().getPath().endsWith("/declarations")
                      ? ".decl e(x: text)."
                      : "{\"state\": \"serving\", \"role\": \"primary\", \"version\": 1}";
          exchange.sendResponseHeaders(isUpload ? status : 200, 0);
          try (var out = exchange.getResponseBody()) {
            out.write(reply.getBytes(UTF_8));
          }
        });
    node.start();
    try {
      Path file = Files.writeString(folder.resolve("e.csv"), "x\na\nb\n");
      String url = "http://localhost:%d/v1/peers/acme".formatted(node.getAddress().getPort());
      int code =
          new CommandLine(new LoadCommand())
              .setExecutionExceptionHandler(
                  (problem, _, _) -> {
                    Failure failure = Failure.of(problem);
                    assertThat(String.valueOf(failure.getMessage()).contains("Fix the file"))
                        .isEqualTo(blamesFile);
                    return failure.report();
                  })
              .execute(file.toString(), "--url", url, "--token", "token");
      assertThat(code).isEqualTo(exitCode);
    } finally {
      node.stop(0);
    }
  }
}
