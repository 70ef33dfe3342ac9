package org.peerlog.acceptance.faults.nemesis;

import static java.nio.file.StandardCopyOption.REPLACE_EXISTING;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.peerlog.acceptance.faults.model.Ring;
import org.peerlog.acceptance.harness.Launcher;
import org.peerlog.acceptance.harness.LocalCluster;
import org.peerlog.acceptance.harness.LocalNode;
import org.peerlog.client.Cluster;

/** What may happen to some of a dead node's files. No kind should need an operator afterwards. */
public enum Damage {
  /** One bit in one file of each copy, and in the file of paths. */
  FLIPPED_BITS,
  /** One file of each copy loses its end, and so does the file of paths. */
  SHORT_FILES,
  /** One file of each copy is deleted, and so is the file of paths. */
  MISSING_FILES,
  /** The facts are current, and the paths are as they were when the node was first killed. */
  OLD_PATHS,
  /** The disk is emptied, and each copy is restored from a backup that was taken under load. */
  RESTORED;

  static final List<Damage> ALL = List.of(values());

  /** While the node still runs. */
  void prepare(LocalCluster cluster, int node) throws IOException {
    Path backups = Files.createDirectories(backups(cluster.node(node)));
    Cluster.Node described = cluster.description().nodes().get(node);
    for (Cluster.Peer peer : cluster.description().peers()) {
      if (this == RESTORED && peer.copies().contains(described)) {
        try (InputStream backup = cluster.owner(peer.name()).backup()) {
          Files.copy(backup, backups.resolve(peer.name() + ".zip"), REPLACE_EXISTING);
        }
      }
    }
  }

  void inflict(LocalNode node, Path oldDisk, RandomGenerator random)
      throws IOException, InterruptedException {
    Path paths = node.data().resolve("paths");
    switch (this) {
      case OLD_PATHS -> {
        Files.deleteIfExists(paths);
        if (Files.exists(oldDisk.resolve("paths"))) {
          Files.copy(oldDisk.resolve("paths"), paths);
        }
      }
      case RESTORED -> {
        node.wipe();
        for (Path backup : list(backups(node))) {
          Launcher.run("restore", backup, node.folder()).expect(0);
        }
      }
      default -> {
        for (Path copy : list(node.data().resolve("peers"))) {
          spoil(Ring.any(filesInUse(copy), random), random);
        }
        if (Files.exists(paths)) {
          spoil(paths, random);
        }
      }
    }
  }

  private void spoil(Path file, RandomGenerator random) throws IOException {
    byte[] bytes = Files.readAllBytes(file);
    int at = random.nextInt(Math.max(1, bytes.length));
    System.out.printf("%s: %s, at byte %d of %d%n", this, file, at, bytes.length);
    if (this == MISSING_FILES) {
      Files.delete(file);
    } else if (this == SHORT_FILES || bytes.length == 0) {
      Files.write(file, Arrays.copyOf(bytes, at));
    } else {
      bytes[at] ^= (byte) (1 << random.nextInt(Byte.SIZE));
      Files.write(file, bytes);
    }
  }

  /** Leaves out stores that were set aside, and files that nothing reads back. */
  private static List<Path> filesInUse(Path copy) throws IOException {
    try (Stream<Path> all = Files.walk(copy)) {
      return all.filter(Files::isRegularFile)
          .filter(file -> !file.startsWith(copy.resolve("damaged")))
          .filter(file -> !file.getFileName().toString().matches("LOG.*|LOCK|OPTIONS.*"))
          .sorted()
          .toList();
    }
  }

  private static List<Path> list(Path folder) throws IOException {
    try (Stream<Path> entries = Files.list(folder)) {
      return entries.sorted().toList();
    }
  }

  private static Path backups(LocalNode node) {
    return node.folder().resolve("backups");
  }
}
