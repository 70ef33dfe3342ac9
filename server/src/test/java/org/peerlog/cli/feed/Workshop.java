package org.peerlog.cli.feed;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import java.io.IOException;
import java.nio.charset.Charset;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.extension.BeforeEachCallback;
import org.junit.jupiter.api.extension.ExtensionContext;
import org.peerlog.cli.InProcessCluster;
import org.peerlog.cli.InProcessCluster.Result;
import org.peerlog.client.PeerClient;

/**
 * Acme and Rivet Co, in one cluster for all tests. Before each, Acme's DOOR has 2 HINGE and a LATCH
 * of Rivet Co's, and a HINGE has 4 of 00417. All are certified. Rivet Co's PIN has expired, and is
 * in no bill.
 */
final class Workshop implements BeforeEachCallback {
  static final String BOM = "assembly,part,supplier,quantity\n";
  static final String DOOR = BOM + "DOOR,HINGE,acme,2\nDOOR,LATCH,rivet-co,1\nHINGE,00417,acme,4\n";
  static final String PARTS = "id\nDOOR\nHINGE\n00417\n";
  static final String CERTIFICATE = "part,standard,expires\n";
  static final String CERTIFICATES =
      CERTIFICATE + "DOOR,AS9100,2099-06-30\nHINGE,AS9100,2099-06-30\n00417,AS9100,2099-06-30\n";
  static final String SITES = "holder,standard,number,issuer,issued,expires\n";
  static final String REVOKED = "part,standard,day\n";

  @SuppressWarnings("NullAway.Init") // Set before each test.
  private Shared shared;

  @SuppressWarnings("NullAway.Init") // Set before each test.
  private Path folder;

  private final List<Object> files = new ArrayList<>();

  private record Shared(Path root, InProcessCluster cluster) implements AutoCloseable {
    @Override
    public void close() throws IOException {
      cluster.close();
      try (Stream<Path> all = Files.walk(root)) {
        for (Path path : all.toList().reversed()) {
          Files.delete(path);
        }
      }
    }
  }

  @Override
  public void beforeEach(ExtensionContext context) throws Exception {
    shared =
        context
            .getRoot()
            .getStore(ExtensionContext.Namespace.GLOBAL)
            .computeIfAbsent(Shared.class, _ -> start(), Shared.class);
    folder = Files.createTempDirectory(shared.root, "files");
    file("part.csv", "id\nLATCH\nPIN\n").file("raw.csv", "part\nLATCH\nPIN\n");
    file("certificate.csv", CERTIFICATE + "LATCH,AS9100,2099-01-31\nPIN,AS9100,2024-03-31\n");
    runAt("rivet-co", "sync").expect(0);
    file("part.csv", PARTS).file("raw.csv", "part\n00417\n").file("bom.csv", DOOR);
    file("certificate.csv", CERTIFICATES)
        .file("revoked.csv", REVOKED)
        .file("site_certificate.csv", SITES)
        .file("former_revocation.csv", REVOKED)
        .file("former_certificate.csv", "part,standard,expires,issued\n")
        .file("former_number.csv", "number,part\n")
        .file("product.csv", "id\n");
    file("outside.csv", "supplier\nAlder\nZenith\n")
        .run("sync", "--allow-removals", "--allow-withdrawals")
        .expect(0);
  }

  private static Shared start() {
    try {
      Path root = Files.createTempDirectory("workshop");
      var peers =
          List.of("acme", "rivet-co", "newcomer", "own-rules", "late-rules", "earlier-rules");
      return new Shared(root, new InProcessCluster(root.resolve("cluster"), peers));
    } catch (Exception e) {
      throw new IllegalStateException(e);
    }
  }

  Path clusterFolder() {
    return shared.root.resolve("cluster");
  }

  PeerClient owner(String peer) {
    return shared.cluster.owner(peer);
  }

  /** Writes a file that the next command is not given. */
  @CanIgnoreReturnValue
  Path write(String name, String text) throws IOException {
    return Files.writeString(folder.resolve(name), text);
  }

  /** Writes a file for the next command. */
  @CanIgnoreReturnValue
  Workshop file(String name, String text) throws IOException {
    return file(name, text, StandardCharsets.UTF_8);
  }

  @CanIgnoreReturnValue
  Workshop file(String name, String text, Charset encoding) throws IOException {
    files.add(Files.writeString(folder.resolve(name), text, encoding));
    return this;
  }

  @CanIgnoreReturnValue
  Workshop map(String text) throws IOException {
    files.addAll(List.of("--map", write("erp.conf", text)));
    return this;
  }

  Result run(Object... words) {
    return runAt("acme", words);
  }

  Result runAt(String peer, Object... words) {
    Object[] all = Stream.concat(Stream.of(words), files.stream()).toArray();
    files.clear();
    Result result = shared.cluster.run(peer, all);
    return new Result(result.code(), result.out(), result.err().replace(folder + "/", ""));
  }

  /** Runs a command that must exit with 2 and change nothing, and returns its message. */
  String refusal(Object... words) throws IOException {
    long before = owner("acme").status().version();
    String message = run(words).expect(2).err();
    assertThat(owner("acme").status().version()).isEqualTo(before);
    return message;
  }

  /** Leaves Acme with its rules and no facts. */
  void empty() throws IOException {
    file("part.csv", "id\n").file("raw.csv", "part\n").file("bom.csv", BOM);
    file("certificate.csv", CERTIFICATE).file("outside.csv", "supplier\n").run("sync").expect(0);
  }

  /** Acme's answer, with each row as one text. */
  List<String> rows(String query) throws IOException {
    var answer = owner("acme").ask(query);
    answer.requireComplete();
    return answer.rows().stream()
        .map(row -> row.stream().map(String::valueOf).collect(Collectors.joining(",")))
        .toList();
  }

  List<String> bill() throws IOException {
    return rows("?- bom(A, P, S, Q).");
  }

  /** The status of each part in a product. */
  Map<String, String> audit(String product) {
    return form("upstream", product, "Status");
  }

  Map<String, String> totals(String product) {
    return form("quantities", product, "Quantity");
  }

  private Map<String, String> form(String name, String product, String column) {
    List<String> lines =
        run("query", "--form", name, product, "--format", "csv").expect(0).out().lines().toList();
    List<String> header = List.of(lines.getFirst().replace("\uFEFF", "").split(",", -1));
    Map<String, String> byPart = new TreeMap<>();
    for (String line : lines.subList(1, lines.size())) {
      String[] fields = line.split(",", -1);
      byPart.put(fields[header.indexOf("Part")], fields[header.indexOf(column)]);
    }
    return byPart;
  }
}
