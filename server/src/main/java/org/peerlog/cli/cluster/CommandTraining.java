package org.peerlog.cli.cluster;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.peerlog.client.Cluster;
import org.peerlog.client.Query;
import org.peerlog.keelworks.demo.Demo;
import org.peerlog.peer.config.NodeFolder;
import org.peerlog.peer.membership.ClusterInit;
import org.peerlog.server.node.Node;

/**
 * Runs the demo's consortium over TLS in this process, and has a second JVM record {@code peerlog
 * audit} against it. That cache is a third the size of a node's, so a short command starts sooner.
 */
final class CommandTraining {
  /** The launcher makes it a name of loopback, for the training's JVMs alone. */
  private static final String HOST = "training.invalid";

  private static final String PRODUCT = "K-7731";
  private static final int AUDITS = 200;

  private CommandTraining() {}

  /** Leaves {@code commands.aot} in the scratch folder. */
  static void run(Path scratch) throws IOException, InterruptedException {
    Path folder = scratch.resolve("demo");
    new ClusterInit(folder, DemoConsortium.peers(), List.of(HOST, HOST), DemoConsortium.freePorts())
        .run();
    List<Node> nodes = new ArrayList<>();
    try (Cluster cluster = Cluster.read(folder)) {
      for (Cluster.Node node : cluster.nodes()) {
        Files.writeString(node.folder().resolve(NodeFolder.CONFIGURATION), "listen = 127.0.0.1\n");
        nodes.add(Node.start(node.folder(), null));
      }
      TrainingRun.awaitServing(cluster);
      var _ = DemoConsortium.load(cluster);
      for (int i = 0; i < AUDITS; i++) {
        var _ = cluster.auditor(Demo.ORIGIN).ask(Query.ofForm("upstream").with("part", PRODUCT));
      }
      record(scratch, folder);
    } finally {
      nodes.forEach(Node::close);
    }
  }

  private static void record(Path scratch, Path folder) throws IOException, InterruptedException {
    String launcher = System.getProperty("peerlog.launcher");
    var audit =
        new ProcessBuilder(
                launcher, "audit", "--cluster", folder.toString(), "--at", Demo.ORIGIN, PRODUCT)
            .directory(scratch.toFile())
            .inheritIO();
    audit
        .environment()
        .put(
            "PEERLOG_JAVA_OPTS",
            "-Xmx512m -Djdk.net.hosts.file=hosts -XX:AOTCacheOutput=commands.aot");
    audit.start().waitFor();
  }
}
