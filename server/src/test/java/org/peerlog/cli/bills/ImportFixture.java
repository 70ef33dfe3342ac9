package org.peerlog.cli.bills;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import java.io.IOException;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.peerlog.cli.InProcessCluster;
import org.peerlog.cli.InProcessCluster.Result;
import org.peerlog.client.Answer;
import org.peerlog.client.Changes;
import org.peerlog.client.Cluster;
import org.peerlog.client.PeerClient;
import org.peerlog.client.Query;
import org.peerlog.client.StandardRules;

/**
 * Two nodes in this process, and imports at acme with a loader's token. Each test starts with no
 * facts at acme. Rivet Co has a certified RIVET and LATCH, and a PIN that has expired.
 */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
@Execution(ExecutionMode.SAME_THREAD)
@SuppressWarnings("NullAway.Init") // The fields are set before any test runs.
abstract class ImportFixture {
  static final String RULES =
      StandardRules.text()
          + """
          .decl draft(id: text).
          .decl draft_bom(assembly: text, part: text, supplier: text, quantity: decimal).
          """;

  /** Among an import's arguments. A loader's messages do not show stored values. */
  static final String AS_OWNER = "as the owner";

  static final String EXPIRED = "expired on 2024-03-31";
  static final String NO_BILL = "no bill of materials, and not listed as raw";

  private static final Map<String, Integer> ARITIES =
      Map.of(
          "product",
          1,
          "part",
          1,
          "raw",
          1,
          "outside",
          1,
          "draft",
          1,
          "bom",
          4,
          "bom_unit",
          4,
          "draft_bom",
          4,
          "certificate",
          4,
          "imported",
          5);

  private Path folder;
  private String loaderToken;
  InProcessCluster cluster;
  PeerClient acme;

  @BeforeAll
  void start(@TempDir Path scratch) throws Exception {
    folder = scratch;
    List<String> members = List.of("acme", "rivet-co", "joined", "fresh");
    cluster = new InProcessCluster(folder, members);
    for (String member : List.of("acme", "rivet-co", "joined")) {
      cluster.owner(member).installRules(RULES);
    }
    var rivets = new Changes();
    for (String id : List.of("RIVET", "LATCH", "PIN")) {
      String expires = id.equals("PIN") ? "2024-03-31" : "2099-01-01";
      rivets.add("part", id).add("raw", id).add("certificate", id, "AS9100", expires);
    }
    cluster.owner("rivet-co").write(rivets);
    acme = cluster.owner("acme");
    loaderToken = acme.createToken("nightly", "loader", Duration.ofDays(1)).get("token").asText();
  }

  @AfterAll
  void stop() {
    cluster.close();
  }

  @BeforeEach
  void removeAllFacts() throws IOException {
    var changes = new Changes();
    for (var relation : ARITIES.entrySet()) {
      changes.removeAll(relation.getKey(), all(relation.getKey(), relation.getValue()));
    }
    acme.write(changes);
  }

  /** Each argument is an option or a document. */
  Result run(Object... arguments) throws IOException {
    List<Object> words = new ArrayList<>(List.of("import"));
    for (Object each : arguments) {
      words.add(each instanceof String option ? option : write(each));
    }
    if (!words.remove(AS_OWNER)) {
      words.addAll(List.of("--token", loaderToken));
    }
    return cluster.run("acme", words.toArray());
  }

  /** Returns the notes, after checking that the import was one version. */
  @CanIgnoreReturnValue
  String imports(Object... arguments) throws IOException {
    return expect(0, 1, arguments);
  }

  /** Returns the reasons, after checking that nothing has changed. */
  @CanIgnoreReturnValue
  String refuses(Object... arguments) throws IOException {
    String reasons = expect(2, 0, arguments);
    assertThat(reasons).containsAnyOf("nothing was imported", folder.toString());
    return reasons;
  }

  @CanIgnoreReturnValue
  String expect(int exitCode, int versions, Object... arguments) throws IOException {
    long before = acme.status().version();
    Result result = run(arguments).expect(exitCode);
    assertThat(acme.status().version()).isEqualTo(before + versions);
    return result.err();
  }

  /** Sends a request to acme's primary, as its owner. */
  HttpResponse<String> http(String method, String path, String type, String body)
      throws IOException, InterruptedException {
    try (var nodes = Cluster.read(folder);
        var client = HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build()) {
      Cluster.Peer peer = nodes.peer("acme");
      return client.send(
          HttpRequest.newBuilder(peer.primary().url().resolve("/v1/peers/acme" + path))
              .header("Authorization", "Bearer " + peer.ownerToken())
              .header("Content-Type", type)
              .method(method, HttpRequest.BodyPublishers.ofString(body))
              .build(),
          HttpResponse.BodyHandlers.ofString());
    }
  }

  Path write(Object document) throws IOException {
    byte[] bytes = document instanceof byte[] given ? given : document.toString().getBytes(UTF_8);
    return Files.write(Files.createTempFile(folder, "bill", ""), bytes);
  }

  /** Each row is a relation and its values, with spaces between them. */
  void add(String... rows) throws IOException {
    var changes = new Changes();
    for (String row : rows) {
      List<String> words = List.of(row.split(" ", -1));
      changes.addAll(words.getFirst(), List.of(words.subList(1, words.size())));
    }
    acme.write(changes);
  }

  void certify(String... parts) throws IOException {
    for (String part : parts) {
      add("certificate " + part + " AS9100 2099-01-01");
    }
  }

  /** By part, its status. */
  Map<String, String> audit(String product) throws IOException {
    return form("upstream", product);
  }

  /** By part, its total. */
  Map<String, String> totals(String product) throws IOException {
    return form("quantities", product);
  }

  List<String> rows(String relation) throws IOException {
    return all(relation, Objects.requireNonNull(ARITIES.get(relation))).stream()
        .map(row -> row.stream().map(Object::toString).collect(joining(" ")))
        .toList();
  }

  private Map<String, String> form(String name, String product) throws IOException {
    Answer answer = acme.ask(Query.ofForm(name).with("part", product));
    answer.requireComplete();
    Map<String, String> byPart = new TreeMap<>();
    for (List<Object> row : answer.rows()) {
      byPart.merge(row.getFirst().toString(), row.get(2).toString(), (a, b) -> a + " and " + b);
    }
    return byPart;
  }

  private List<List<Object>> all(String relation, int arity) throws IOException {
    String columns = IntStream.range(0, arity).mapToObj(i -> "C" + i).collect(joining(", "));
    Answer answer = acme.ask("?- %s(%s).".formatted(relation, columns));
    answer.requireComplete();
    return answer.rows();
  }

  static Json part(String name, Json... inside) {
    var part = new Json().with("type", "device").with("name", name).with("bom-ref", name);
    return part.holding(inside);
  }

  static Json product(String name, Json... inside) {
    var document = new Json().with("bomFormat", "CycloneDX").with("specVersion", "1.7");
    document.node.putObject("metadata").set("component", part(name).node);
    return document.holding(inside);
  }

  /** A CycloneDX document or component. */
  static final class Json {
    final ObjectNode node = JsonNodeFactory.instance.objectNode();

    Json with(String field, String value) {
      node.put(field, value);
      return this;
    }

    Json from(String company) {
      node.putObject("supplier").put("name", company);
      return this;
    }

    Json times(int quantity) {
      return property("cdx:device:quantity", Integer.toString(quantity));
    }

    Json property(String name, String value) {
      node.withArrayProperty("properties").addObject().put("name", name).put("value", value);
      return this;
    }

    Json excluded() {
      return with("scope", "excluded");
    }

    /** States that nothing is in the component but what the document lists. */
    Json empty(String assembly) {
      ObjectNode composition = node.withArrayProperty("compositions").addObject();
      composition.put("aggregate", "complete").putArray("assemblies").add(assembly);
      return this;
    }

    /** An entry in the graph. */
    @CanIgnoreReturnValue
    Json dependency(String user, String... used) {
      ArrayNode list =
          node.withArrayProperty("dependencies").addObject().put("ref", user).putArray("dependsOn");
      List.of(used).forEach(list::add);
      return this;
    }

    private Json holding(Json... inside) {
      List.of(inside).forEach(each -> node.withArrayProperty("components").add(each.node));
      return this;
    }

    @Override
    public String toString() {
      return node.toPrettyString();
    }
  }
}
