package org.peerlog.cli.backup;

import java.io.IOException;
import java.io.InputStream;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.Comparator;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import org.peerlog.cli.input.Target;
import org.peerlog.cli.output.Exit;
import org.peerlog.cli.output.Failure;
import org.peerlog.cli.output.Screen;
import org.peerlog.client.PeerClient;
import org.peerlog.datalog.release.Release;
import org.peerlog.datalog.store.Store;
import org.peerlog.datalog.store.StoreFailedException;
import org.peerlog.datalog.store.StoreSettings;
import org.peerlog.datalog.store.Stores;
import org.peerlog.datalog.value.MalformedException;
import org.peerlog.peer.config.TextFiles;
import org.peerlog.peer.copy.Backup;
import org.peerlog.peer.file.Durable;
import org.peerlog.peer.store.rocks.RocksStores;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "backup",
    description = {
      "Save a running peer's rules, facts and past versions to one file.",
      "Queries and writes go on meanwhile. It needs the owner's token."
    },
    abbreviateSynopsis = true,
    sortOptions = false,
    footerHeading = "%nExample:%n",
    footer = "  peerlog backup --cluster DIR --at acme acme.zip")
public final class BackupCommand implements Callable<Integer> {
  @Parameters(
      paramLabel = "FILE",
      description =
          "Where to save it. An earlier file is replaced only by a whole, sound backup that has all"
              + " its writes.")
  Path file = Path.of("");

  // It lets a file's name be reused. It is off because that file may be the only copy of facts that
  // the peer has lost. Use it once the file is known to be of no value. Its gain was not measured.
  // See journal/bugs/B7-backup-replaced-a-better-one.md.
  @Option(
      names = "--force",
      description = "Replace FILE even if it is not an earlier backup of this peer's history.")
  boolean force;

  @Mixin Target target = new Target();

  @Override
  public Integer call() throws IOException {
    file = TextFiles.behindLinks(file);
    Path folder = Objects.requireNonNullElse(file.toAbsolutePath().getParent(), file);
    if (!Files.isDirectory(folder) || (Files.exists(file) && !Files.isRegularFile(file))) {
      throw Failure.badInput(file + " is no place for a file; name one in a folder that exists");
    }
    PeerClient peer = target.connect();
    Path draft = Files.createTempFile(folder, ".backup-", ".part"); // Only its owner can read it.
    draft.toFile().deleteOnExit();
    download(peer, draft);
    Backup.Label label = inspect(draft);
    Optional<String> loss =
        force
            ? Optional.empty()
            : Backup.lossByReplacing(file, draft, BackupCommand::epochOfUnpacked);
    if (loss.isPresent()) {
      throw new Failure(
          Exit.FAILED,
          ("nothing was saved, and %s was kept: %s. If the peer has lost writes, restore that file."
                  + " Otherwise name another file, or give this one up with --force")
              .formatted(file, loss.get()));
    }
    Files.move(draft, file, StandardCopyOption.ATOMIC_MOVE);
    Durable.sync(folder);
    Screen.say(
        "Saved %s at version %d to %s (%s)."
            .formatted(
                label.peer(), label.version(), file, Screen.count(Files.size(file), "byte")));
    return Exit.OK;
  }

  private static void download(PeerClient peer, Path draft) throws IOException {
    try (InputStream in = peer.backup();
        FileChannel out = FileChannel.open(draft, StandardOpenOption.WRITE)) {
      try {
        in.transferTo(Channels.newOutputStream(out));
        out.force(true);
      } catch (IOException e) {
        throw new Failure(
            Exit.FAILED, "the backup broke off, and nothing was saved: " + e.getMessage());
      }
    }
  }

  /** Beside the backup, since the system's temporary folder may be small. */
  private static long epochOfUnpacked(Path backup, long version) throws IOException {
    Path scratch = Files.createTempDirectory(backup.toAbsolutePath().getParent(), ".unpacked");
    try (Stores stores =
            new RocksStores(StoreSettings.defaults().inFormat(Release.DISK_FORMATS.newest()));
        Store store = stores.open(scratch)) {
      Backup.restore(backup, store);
      return store.lastVersion() < version ? 0 : store.epochAt(version);
    } catch (StoreFailedException e) {
      throw new Failure(Exit.FAILED, "nothing was saved: " + e.getMessage());
    } finally {
      try (Stream<Path> paths = Files.walk(scratch)) {
        for (Path path : paths.sorted(Comparator.reverseOrder()).toList()) {
          Files.delete(path);
        }
      }
    }
  }

  private static Backup.Label inspect(Path draft) throws IOException {
    try {
      Backup.verify(draft);
      return Backup.inspect(draft);
    } catch (MalformedException e) {
      throw new Failure(Exit.FAILED, "what the node sent was not saved: " + e.getMessage());
    }
  }
}
