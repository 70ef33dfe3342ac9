package org.peerlog.cli.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.peerlog.cli.output.Exit;
import org.peerlog.cli.output.Failure;
import org.peerlog.client.Changes;
import org.peerlog.client.Cluster;
import org.peerlog.client.PeerClient;
import org.peerlog.client.Query;
import org.peerlog.client.StandardRules;
import org.peerlog.keelworks.demo.Demo;
import org.peerlog.peer.membership.ClusterInit;

/**
 * The demo's folder and data. It replaces only a folder that an earlier demo found empty, and
 * marked.
 */
final class DemoConsortium {
  private static final int NODES = 3;
  private static final int PORTS = 4 * NODES;

  /** Clear of a first cluster's ports, so that the tutorial works while the demo runs. */
  static final int FIRST_PORT = 7300;

  private final Path folder;
  private final Path mark;

  DemoConsortium(Path folder) {
    this.folder = folder;
    this.mark = folder.resolve("made-by-the-demo");
  }

  /** Returns how many nodes were running. */
  int stop() throws IOException, InterruptedException {
    if (!Files.exists(mark)) {
      throw Failure.badInput("there is no demo in " + folder + "; say where it is with --dir");
    }
    try (Cluster cluster = Cluster.read(folder)) {
      return new Supervisor(cluster).down();
    }
  }

  Cluster createAfresh(@Nullable Integer basePort) throws IOException, InterruptedException {
    if (Files.exists(mark)) {
      stop();
      deleteContents();
    } else if (Files.exists(folder) && !isEmptyFolder()) {
      throw Failure.badInput(
          folder + " holds files that are not the demo's; name a new or empty folder with --dir");
    }
    new ClusterInit(
            folder, peers(), ClusterInit.loopback(NODES), basePort == null ? freePorts() : basePort)
        .run();
    Files.writeString(mark, "The next `peerlog demo` deletes all that is in this folder.\n");
    return Cluster.read(folder);
  }

  static List<String> peers() {
    return Demo.members(today()).stream().map(Demo.Member::name).toList();
  }

  /** Returns the number of facts. */
  static long load(Cluster cluster) throws IOException {
    long facts = 0;
    for (Demo.Member member : Demo.members(today())) {
      PeerClient peer = cluster.owner(member.name());
      peer.installRules(StandardRules.text());
      for (var file : member.facts().entrySet()) {
        facts +=
            peer.load(
                    file.getKey(), () -> new ByteArrayInputStream(file.getValue().getBytes(UTF_8)))
                .rows();
      }
    }
    return facts;
  }

  /** Has one part's certificate run out yesterday. */
  static void lapse(Cluster cluster) throws IOException {
    String part = Demo.CHAIN_TO_LAPSE.getLast();
    PeerClient maker = cluster.owner(Demo.MAKER_OF_LAPSE);
    var changes = new Changes().add("certificate", part, "AS9100", today().minusDays(1));
    for (List<Object> row :
        maker.ask(Query.of("?- certificate($part, S, Until, _).").with("part", part)).rows()) {
      changes.remove("certificate", part, row.get(0), row.get(1));
    }
    maker.write(changes);
  }

  private static LocalDate today() {
    return LocalDate.now(ZoneOffset.UTC);
  }

  private boolean isEmptyFolder() throws IOException {
    if (!Files.isDirectory(folder)) {
      return false;
    }
    try (Stream<Path> files = Files.list(folder)) {
      return files.findAny().isEmpty();
    }
  }

  private void deleteContents() throws IOException {
    try (Stream<Path> files = Files.walk(folder.toRealPath())) {
      for (Path file : files.skip(1).sorted(Comparator.reverseOrder()).toList()) {
        Files.delete(file);
      }
    }
  }

  static int freePorts() {
    return IntStream.iterate(FIRST_PORT, base -> base < 10_000, base -> base + PORTS)
        .filter(base -> IntStream.range(base, base + PORTS).allMatch(DemoConsortium::isFree))
        .findFirst()
        .orElseThrow(
            () -> new Failure(Exit.FAILED, "found no free ports; name some with --base-port"));
  }

  private static boolean isFree(int port) {
    try (var _ = new ServerSocket(port, 1, InetAddress.getLoopbackAddress())) {
      return true;
    } catch (IOException _) {
      return false;
    }
  }
}
