package org.peerlog.cli.feed;

import static org.assertj.core.api.Assertions.assertThat;
import static org.peerlog.cli.feed.Workshop.BOM;
import static org.peerlog.cli.feed.Workshop.DOOR;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** {@code POST /files} reads files as the commands do. */
class FileUploadTest {
  private static final String END = "--cut--\r\n";

  @RegisterExtension final Workshop acme = new Workshop();

  @Test
  void aSlipInASingleFactIsSavedIfTheAddressSkipsItsCheck() throws Exception {
    String slip = "{\"add\": {\"bom\": [[\"HINGE \", \"PIN\", \"rivet-co\", 1]]}}";
    for (String other :
        List.of(
            "names",
            "assemblies",
            "outside",
            "names,assemblies,nothing",
            "names,assemblies&dry_run=true")) {
      send("POST", "facts?skip_check=" + other, "application/json", slip, 400);
    }
    assertThat(acme.bill()).hasSize(3);

    send("POST", "facts?skip_check=names,assemblies", "application/json", slip, 200);
    assertThat(acme.bill()).hasSize(4);
  }

  @Test
  void anIndentedBillIsSyncedWithItsMappingAndTable() throws Exception {
    String mapping =
        "bom { file = \"cs12*\", columns.level = Lvl, defaults.supplier = self }\n"
            + "vendors.file = tables/vendors.csv";
    String bill = "Lvl;part;supplier;quantity;Name\r\n0;DOOR;;;\r\n1;PIN;77;2,5;Stift\r\n";
    String body =
        part("file", "CS12.txt", bill)
            + part("map", "erp.conf", mapping)
            + part("table", "vendors.csv", "vendor,supplier\n77,rivet-co")
            + END;
    JsonNode trial = post("mode=sync&dry_run=true", body, 200);
    assertThat(trial.path("removed").asInt()).isEqualTo(3);
    assertThat(trial.at("/warnings/0/message").asText()).isEqualTo("ignoring the columns Name");
    assertThat(acme.bill()).hasSize(3);

    assertThat(post("mode=sync", body, 200).path("added").asInt()).isOne();
    assertThat(acme.bill()).containsExactly("DOOR,PIN,rivet-co,2.5");
    try (Stream<Path> all = Files.walk(acme.clusterFolder())) {
      assertThat(all).noneMatch(path -> String.valueOf(path.getFileName()).startsWith("upload"));
    }
  }

  @ParameterizedTest
  @CsvSource({
    "Content-Transfer-Encoding: quoted-printable, 415",
    "content-transfer-encoding: BASE64, 415",
    "Content-Encoding: gzip, 415",
    "Content-Range: bytes 0-9/99, 400",
    "Content-Type: text/csv; charset=UTF-16, 400",
    "Content-Type: text/csv; charset=ISO-8859-1, 200",
    "Content-Transfer-Encoding: binary, 200"
  })
  void aPartIsTakenOnlyIfItsHeadersLeaveItsBytesAsTheyAre(String header, int status)
      throws Exception {
    String part = part("file", "outside.csv", "supplier\nT=C3=BCrk 1\n\n");
    post("mode=load", part.replaceFirst("\r\n", "\r\n" + header + "\r\n") + END, status);
  }

  @Test
  void aPutThatDropsARevocationNeedsTheFlagToo() throws Exception {
    acme.file("revoked.csv", Workshop.REVOKED + "HINGE,AS9100,2026-05-04\n").run("load").expect(0);
    assertThat(
            send("PUT", "facts/revoked", "text/csv", Workshop.REVOKED, 400)
                .at("/error/needs")
                .asText())
        .isEqualTo("allow_withdrawals");
    assertThat(
            send("PUT", "facts/revoked?allow_withdrawals=true", "text/csv", Workshop.REVOKED, 200)
                .path("removed")
                .asInt())
        .isOne();
  }

  @Test
  void aManifestRefusesACutFileByEveryWayIn() throws Exception {
    String mapping = "manifest = list.csv";
    String list = "file,rows\nbom.csv,3\n";
    String cut = DOOR.substring(0, DOOR.indexOf("HINGE,00417"));
    String cause = "it has 2 rows, but line 2 of the manifest list.csv says 3";
    acme.write("list.csv", list);
    for (String mode : List.of("sync", "load")) {
      assertThat(acme.file("bom.csv", cut).map(mapping).refusal(mode)).contains(cause);
      acme.file("bom.csv", DOOR).file("list.csv", list).map(mapping).run(mode).expect(0);
      for (String role : List.of("file", "table")) {
        String rest = part("map", "erp.conf", mapping) + part(role, "list.csv", list) + END;
        assertThat(post("mode=" + mode, part("file", "bom.csv", cut) + rest, 400).toString())
            .contains(cause);
        var _ = post("mode=" + mode, part("file", "bom.csv", DOOR) + rest, 200);
      }
    }
    assertThat(acme.bill()).hasSize(3);
  }

  @Test
  void modeLoadOnlyAdds() throws Exception {
    var _ = post("mode=load", part("file", "bom.csv", BOM + "DOOR,PIN,rivet-co,1") + END, 200);
    assertThat(acme.bill()).hasSize(4);
  }

  @ParameterizedTest
  @CsvSource({"'DOOR,PIN,rivet-co,x', quantity is \"x\"", "'Hinge,PIN,rivet-co,1', \"Hinge\""})
  void aRefusalNamesTheFileAndLine(String line, String cause) throws Exception {
    JsonNode problem =
        post("mode=sync", part("file", "bom.csv", DOOR + line) + END, 400).at("/error/problems/0");
    assertThat(problem.path("source").asText()).isEqualTo("bom.csv");
    assertThat(problem.path("line").asInt()).isEqualTo(5);
    assertThat(problem.path("message").asText()).contains(cause);
    assertThat(acme.bill()).hasSize(3);
  }

  @Test
  void aBodyWithoutItsLastBoundaryChangesNothing() throws Exception {
    String whole = part("file", "bom.csv", BOM + "DOOR,HINGE,acme,2\n");
    for (String cut : new String[] {whole, whole + "--cut", whole + "--cut\r\n"}) {
      assertThat(post("mode=sync", cut, 400).toString()).contains("cut short");
    }
    assertThat(acme.bill()).hasSize(3);
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "mode=replace", "mode=sync&mode=load", "mode=sync&dryrun=true"})
  void unclearParametersChangeNothing(String query) throws Exception {
    assertThat(post(query, part("file", "bom.csv", BOM) + END, 400).toString())
        .containsAnyOf("either mode", "only parameters");
    assertThat(acme.bill()).hasSize(3);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "vendors.file = \"%s\"|table, which is missing",
        "include file(\"%s\")|can't include",
        "include \"%s\"|can't include",
        "include classpath(\"openapi.json\")|can't include",
        "bom.defaults.supplier = ${PATH}|can't have ${"
      })
  void aMappingFileReadsNothingOnTheNode(String mapping, String cause) throws Exception {
    Path onTheNode = acme.write("local.csv", "vendor,supplier\n77,rivet-co\n");
    String map = part("map", "erp.conf", mapping.replace("%s", onTheNode.toString()));
    assertThat(post("mode=sync", part("file", "bom.csv", DOOR) + map + END, 400).toString())
        .contains(cause);
  }

  @ParameterizedTest
  @ValueSource(ints = {499, 5_000})
  void aDeeplyNestedMappingIsRefused(int depth) throws Exception {
    for (String text :
        new String[] {"a{".repeat(depth) + "}".repeat(depth), "a.".repeat(depth) + "a=1"}) {
      String body = part("file", "bom.csv", DOOR) + part("map", "erp.conf", text) + END;
      assertThat(post("mode=sync", body, 400).toString()).containsAnyOf("not known", "at most 500");
    }
  }

  private static String part(String role, String name, String text) {
    return "--cut\r\nContent-Disposition: form-data; name=\"%s\"; filename=\"%s\"\r\n\r\n%s\r\n"
        .formatted(role, name, text);
  }

  private JsonNode post(String query, String body, int status)
      throws IOException, InterruptedException {
    return send("POST", "files?" + query, "multipart/form-data; boundary=cut", body, status);
  }

  private JsonNode send(String method, String path, String type, String body, int status)
      throws IOException, InterruptedException {
    var json = new ObjectMapper();
    JsonNode cluster = json.readTree(acme.clusterFolder().resolve("cluster.json").toFile());
    JsonNode peer = cluster.at("/peers/acme");
    String url = cluster.path("nodes").path(peer.path("primary").asText()).path("url").asText();
    HttpRequest request =
        HttpRequest.newBuilder(URI.create(url + "/v1/peers/acme/" + path))
            .version(HttpClient.Version.HTTP_1_1)
            .header("Authorization", "Bearer " + peer.path("owner_token").asText())
            .header("Content-Type", type)
            .method(method, HttpRequest.BodyPublishers.ofString(body))
            .build();
    try (HttpClient http = HttpClient.newHttpClient()) {
      HttpResponse<String> reply = http.send(request, HttpResponse.BodyHandlers.ofString());
      assertThat(reply.statusCode()).as(reply.body()).isEqualTo(status);
      return json.readTree(reply.body());
    }
  }
}
