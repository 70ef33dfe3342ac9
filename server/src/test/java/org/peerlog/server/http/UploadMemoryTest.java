package org.peerlog.server.http;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.BufferedReader;
import java.io.InputStreamReader;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Set;
import java.util.TreeSet;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class UploadMemoryTest {
  private static final String BODY = "--XX\r\nnot what any route reads\r\n";

  @ParameterizedTest
  @CsvSource({
    "/files?mode=sync, multipart/form-data; boundary=XX",
    "/load, application/x-ndjson",
    "/import, application/json"
  })
  void anUploadIsAnsweredWhereverItsMemoryRunsOut(String path, String type, @TempDir Path folder)
      throws Exception {
    Set<String> statuses = new TreeSet<>();
    for (int kib = 512; kib <= 64 << 10; kib += Math.max(512, kib / 4)) {
      try (var api =
              new TestApi(
                  Files.createDirectory(folder.resolve("n" + kib)), TestApi.ROOMY, kib << 10);
          Socket socket =
              api.connect(
                  api.head(path, "Content-Type: " + type + "\r\nContent-Length: " + BODY.length())
                      + BODY)) {
        var reply = new InputStreamReader(socket.getInputStream(), StandardCharsets.UTF_8);
        statuses.add(new BufferedReader(reply).readLine().substring(9, 12));
      }
    }
    assertThat(statuses).contains("400").hasSizeGreaterThan(1).doesNotContain("200", "500");
  }
}
