package org.peerlog.server.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.peerlog.peer.access.TwoCopies.eventually;
import static org.peerlog.server.http.TestApi.ROOMY;

import io.micrometer.core.instrument.Counter;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.net.Socket;
import java.net.SocketException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.peerlog.server.http.exchange.HttpLimits;

class HostileClientsTest {
  private Path folder;

  @BeforeEach
  void start(@TempDir Path scratch) {
    folder = scratch;
  }

  @Test
  void anOversizedBodyIsRefusedWhetherOrNotItIsAnnounced() throws Exception {
    try (var api = new TestApi(folder, ROOMY)) {
      String spaces = " ".repeat(ROOMY.bodyBytes() + 1);
      assertThat(api.asOwner("PUT /rules", spaces).status()).isEqualTo(413);
      String chunk = Integer.toHexString(spaces.length()) + "\r\n" + spaces;
      try (Socket client = api.connect(api.head("/facts", "Transfer-Encoding: chunked") + chunk)) {
        assertThat(firstLine(client)).contains("413");
      }
      assertThat(api.copy.writes).isEmpty();
      for (int i = 0; i < 10; i++) { // The budget for bodies comes back each time.
        assertThat(api.asOwner("PUT /rules", spaces.substring(1)).status()).isEqualTo(200);
      }
    }
  }

  @Test
  void anUploadCutShortSavesNoHalfRowAndFreesItsTurn() throws Exception {
    try (var api = new TestApi(folder, ROOMY)) {
      for (String framing : List.of("Content-Length: 99", "Transfer-Encoding: chunked")) {
        for (String path : List.of("/facts/e", "/facts/e", "/facts")) {
          String start =
              (framing.contains("chunked") ? "63\r\n" : "")
                  + (path.equals("/facts") ? "{}" : "n,t\n1,half");
          api.connect(api.head(path, framing) + start).close();
        }
      }
      eventually(
          () ->
              api.metrics.find("peerlog.http.refusals").counters().stream()
                      .mapToDouble(Counter::count)
                      .sum()
                  == 6);
      assertThat(api.copy.writes).isEmpty();
      assertThat(api.asOwner("POST /facts/e", "n,t\n1,whole").status()).isEqualTo(200);
    }
  }

  @Test
  void aBrokenChunkIsNotTheEndOfAFile() throws Exception {
    try (var api = new TestApi(folder, ROOMY);
        Socket client =
            api.connect(
                api.head("/facts/e", "Transfer-Encoding: chunked")
                    + "a\r\nn,t\n1,half\r\nnonsense\r\n")) {
      assertThat(firstLine(client)).doesNotContain("200");
      eventually(() -> api.metrics.find("peerlog.http.refusals").counter() != null);
      assertThat(api.copy.writes).isEmpty();
    }
  }

  @Test
  void thoseWhoStallAreDropped() throws Exception {
    Duration patience = Duration.ofMillis(300);
    try (var api = new TestApi(folder, new HttpLimits(1, 100, 1 << 20, 2, patience, patience));
        Socket silent = api.connect("");
        Socket inHead = api.connect("POST /v1/peers/acme/query HTTP/1.1\r\nX: ");
        Socket inBody = api.connect(api.head("/query", "Content-Length: 99") + "{");
        Socket inCsv = api.connect(api.head("/facts/e", "Content-Length: 99") + "n,t\n1,")) {
      for (Socket client : List.of(silent, inHead, inBody)) {
        assertThat(firstLine(client)).isEmpty();
      }
      assertThat(new String(inCsv.getInputStream().readAllBytes(), UTF_8))
          .startsWith("HTTP/1.1 400")
          .contains("nothing was saved, since the upload sent nothing for");
      assertThat(api.copy.writes).isEmpty();
    }
  }

  @Test
  void anUploadMayPauseForLongerThanOtherRequests() throws Exception {
    try (var api = new TestApi(folder, new HttpLimits(1, 100, 1 << 20, 2, Duration.ofSeconds(2)));
        Socket upload = api.connect(api.head("/facts/e", "Content-Length: 9") + "n,t\n2,")) {
      eventually(() -> api.memory.heldBytes() > 2 << 20);
      try (Socket later = api.connect("")) {
        assertThat(firstLine(later)).isEmpty();
      }
      upload.getOutputStream().write("two".getBytes(UTF_8));
      assertThat(firstLine(upload)).contains("200");
      assertThat(api.copy.writes).hasSize(1);
    }
  }

  @Test
  void aFloodOfStrangersKeepsNobodyOut() throws Exception {
    var flood = new ArrayList<Socket>();
    try (var api = new TestApi(folder, new HttpLimits(1, 10, 1 << 20, 2, Duration.ofMinutes(1)));
        Socket early = api.connectAndQuery()) {
      TestApi.Asked asked = api.asked();
      for (int i = 0; i < 100; i++) {
        flood.add(api.connect(""));
      }
      assertThat(api.asOwner("GET /status", "").status()).isEqualTo(200);
      assertThat(api.metrics.get("peerlog.http.connections").gauge().value())
          .isLessThanOrEqualTo(10);
      asked.listener().verdict(TestApi.COMPLETE);
      assertThat(new String(early.getInputStream().readAllBytes(), UTF_8)).contains("\"complete\"");
    } finally {
      for (Socket socket : flood) {
        socket.close();
      }
    }
  }

  @Test
  void garbageGetsARefusalAndHarmsNobody() throws Exception {
    try (var api = new TestApi(folder, ROOMY)) {
      for (String bytes :
          List.of(
              "\u0016\u0003\u0001 not HTTP\r\n\r\n",
              "GET /%zz HTTP/1.1\r\nHost: x\r\n\r\n",
              "GET /v1/peers/acme/status?%zz HTTP/1.1\r\nHost: x\r\n\r\n",
              "GET nothing HTTP/1.1\r\nHost: x\r\n\r\n",
              "GET / HTTP/1.1\r\n\r\n",
              "GET / HTTP/1.1\r\nX: " + "x".repeat(17_000) + "\r\n\r\n",
              api.head("/facts", "Content-Length: many"))) {
        try (Socket client = api.connect(bytes)) {
          assertThat(firstLine(client)).as(bytes).matches("HTTP/1\\.[01] 4.*");
        }
      }
      assertThat(api.asOwner("GET /status", "").status()).isEqualTo(200);
    }
  }

  /** Empty if the connection was closed without a word. */
  private static String firstLine(Socket client) throws IOException {
    try {
      var in = new BufferedReader(new InputStreamReader(client.getInputStream(), UTF_8));
      return Objects.requireNonNullElse(in.readLine(), "");
    } catch (SocketException reset) {
      return "";
    }
  }
}
