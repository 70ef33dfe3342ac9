package org.peerlog.cli.backup;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import org.peerlog.cli.output.Exit;
import org.peerlog.cli.output.Failure;
import org.peerlog.cli.output.Screen;
import org.peerlog.datalog.directory.Moves;
import org.peerlog.datalog.directory.Peer;
import org.peerlog.datalog.release.Release;
import org.peerlog.datalog.store.Store;
import org.peerlog.datalog.store.StoreFailedException;
import org.peerlog.datalog.store.StoreSettings;
import org.peerlog.datalog.value.MalformedException;
import org.peerlog.datalog.value.Value;
import org.peerlog.peer.config.DiskFormat;
import org.peerlog.peer.config.KnownOwners;
import org.peerlog.peer.config.NodeFolder;
import org.peerlog.peer.copy.Backup;
import org.peerlog.peer.copy.Copies;
import org.peerlog.peer.file.Durable;
import org.peerlog.peer.file.Ownership;
import org.peerlog.peer.store.rocks.RocksStores;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "restore",
    description = {
      "Put a backup into a stopped node, for a peer that has lost both its copies.",
      "One node is enough: the other copy catches up from it. If only one copy is lost, no backup"
          + " is needed; start it with an empty disk."
    },
    abbreviateSynopsis = true,
    sortOptions = false,
    footerHeading = "%nExample:%n",
    footer = "  peerlog restore acme.zip DIR/nodes/n0")
public final class RestoreCommand implements Callable<Integer> {
  @Parameters(index = "0", paramLabel = "FILE", description = "What `peerlog backup` saved.")
  Path file = Path.of("");

  @Parameters(
      index = "1",
      paramLabel = "NODE",
      description = "The folder of a node that hosts the peer.")
  Path node = Path.of("");

  @Option(
      names = "--data",
      paramLabel = "FOLDER",
      description = "The node's data folder, if it is not NODE/data.")
  @Nullable Path data;

  @Override
  public Integer call() throws IOException {
    if (!Files.isRegularFile(file)) {
      throw Failure.badInput(file + " is not a file that can be read");
    }
    try {
      Backup.Label label = Backup.inspect(file);
      Moves moves = movesOfHosted(label.peer());
      Path folder = dataFolder();
      try {
        restore(Copies.folderOf(folder, label.peer()), label.version(), moves);
      } finally {
        handOver(folder, label.peer());
      }
      Screen.say(
          ("Restored %s at version %d. Start both its nodes; it serves once they have met. If it"
               + " has had later writes, it first waits for the owner to give those up, as `peerlog"
               + " status` will say.")
              .formatted(label.peer(), label.version()));
      return Exit.OK;
    } catch (MalformedException e) {
      throw Failure.badInput("nothing was restored from " + file + ": " + e.getMessage());
    } catch (StoreFailedException e) {
      throw new Failure(Exit.FAILED, "nothing was restored: " + e.getMessage());
    }
  }

  /** The node may run as a user of its own. Even a restore that is refused has written files. */
  private void handOver(Path dataFolder, String peer) {
    Path key = node.resolve(NodeFolder.KEY);
    Path copy = Copies.folderOf(dataFolder, peer);
    try {
      for (Path above :
          List.of(dataFolder, copy.resolveSibling(""), node.resolve(KnownOwners.FILE))) {
        if (Files.exists(above)) {
          Ownership.match(above, key);
        }
      }
      if (Files.exists(copy)) {
        Ownership.matchAllIn(copy, key);
      }
    } catch (IOException e) {
      throw new Failure(
          Exit.FAILED,
          "the node can't use %s until all of it belongs to the owner of %s: %s"
              .formatted(dataFolder, key, e.getMessage()));
    }
  }

  private Moves movesOfHosted(String name) {
    NodeFolder folder = NodeFolder.open(node);
    Peer peer = folder.get().peer(Value.of(name));
    if (peer == null || !peer.livesOn(folder.id())) {
      throw Failure.badInput(
          "%s is a backup of %s, which has no copy on %s; name a node that has"
              .formatted(file, name, folder.address().name()));
    }
    return folder.get().moves(peer);
  }

  private Path dataFolder() throws IOException {
    Path folder = data == null ? node.resolve("data") : data;
    if (!Files.isDirectory(folder)) {
      Durable.createFolder(folder);
      Files.setPosixFilePermissions(folder, PosixFilePermissions.fromString("rwx------"));
    }
    return folder;
  }

  private void restore(Path folder, long version, Moves moves) throws IOException {
    int format = new DiskFormat(node, Release.DISK_FORMATS).confirmed();
    try (var stores = new RocksStores(StoreSettings.defaults().inFormat(format))) {
      if (stores.isOfEarlierFormat(folder)) {
        throw occupied(folder, "a store of an earlier release", version);
      }
      try (Store store = stores.open(folder)) {
        if (store.lastVersion() > 0) {
          throw occupied(folder, "version " + store.lastVersion(), version);
        }
        Backup.restore(file, store, stamp -> moves.indexOf(stamp) >= 0);
      }
    }
  }

  private static Failure occupied(Path folder, String contents, long backupsVersion) {
    return Failure.badInput(
        ("%s already holds %s, and the backup has version %d. To give up the writes that the backup"
                + " lacks, move that folder away first, and keep it")
            .formatted(folder, contents, backupsVersion));
  }
}
