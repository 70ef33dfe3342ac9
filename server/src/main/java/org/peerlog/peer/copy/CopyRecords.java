package org.peerlog.peer.copy;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;
import org.peerlog.datalog.directory.Peer;
import org.peerlog.datalog.store.StoreFailedException;
import org.peerlog.peer.replication.CopyRecord;
import org.peerlog.peer.replication.Standing;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The {@link CopyRecord} of each peer that this node has held, as a file in the node's own folder.
 * Any thread may read, and one at a time may save for any one peer.
 *
 * <p>A file is one line, written twice so that it survives damage to either: a checksum, and then
 * the record's standing, whether it ends in another's write, and its two placements' times. A
 * record goes by the peer's name, so it outlives a removal.
 */
final class CopyRecords {
  private static final Logger LOG = LoggerFactory.getLogger(CopyRecords.class);

  /** No peer's name has a tilde. */
  static final String DRAFT = "~";

  private final Path folder;
  private final Map<String, CopyRecord> byName = new ConcurrentHashMap<>();

  CopyRecords(Path folder) {
    this.folder = folder.toAbsolutePath();
    if (Files.isDirectory(folder)) {
      try (Stream<Path> files = Files.list(folder)) {
        for (Path file : files.filter(file -> !file.toString().endsWith(DRAFT)).toList()) {
          read(file);
        }
      } catch (IOException e) {
        throw new UncheckedIOException("cannot read " + folder, e);
      }
    }
  }

  @Nullable CopyRecord get(Peer peer) {
    return byName.get(HostedCopy.nameOf(peer));
  }

  FormerKeysFile formerKeysFile(Peer peer) {
    return FormerKeysFile.of(folder.resolveSibling(""), HostedCopy.nameOf(peer));
  }

  ReachedFile reachedFile(Peer peer) {
    return new ReachedFile(folder.resolveSibling("reached"), HostedCopy.nameOf(peer));
  }

  CodeLedgerFile ledgerFile(Peer peer) {
    return new CodeLedgerFile(folder.resolveSibling("codes"), HostedCopy.nameOf(peer));
  }

  void save(Peer peer, CopyRecord record) {
    String name = HostedCopy.nameOf(peer);
    String line =
        seal(
                record.standing()
                    + " "
                    + record.endsInOthersWrite()
                    + " "
                    + record.inStepAtMillis()
                    + " "
                    + record.lastSeenAtMillis())
            + "\n";
    Path file = folder.resolve(name);
    Path draft = folder.resolve(name + DRAFT);
    try {
      Files.createDirectories(folder);
      sync(Files.writeString(draft, line + "\n" + line, ISO_8859_1));
      Files.move(draft, file, StandardCopyOption.ATOMIC_MOVE);
      sync(folder);
      if (!byName.containsKey(name)) {
        sync(folder.resolveSibling("."));
      }
    } catch (IOException e) {
      throw new StoreFailedException("cannot write " + file + ": " + e.getMessage(), e);
    }
    byName.put(name, record);
  }

  private void read(Path file) throws IOException {
    for (String line : Files.readAllLines(file, ISO_8859_1)) {
      String body = line.substring(line.indexOf(' ') + 1);
      if (line.equals(seal(body))) {
        String[] words = body.split(" ", -1);
        byName.put(
            String.valueOf(file.getFileName()),
            words[0].matches("\\d+")
                ? parseFormat3(words)
                : new CopyRecord(
                    Standing.valueOf(words[0]),
                    Boolean.parseBoolean(words[1]),
                    Long.parseLong(words[2]),
                    Long.parseLong(words[words.length - 1]),
                    0));
        return;
      }
    }
    LOG.warn("{} is damaged, so its peer is taken to have had writes", file);
    byName.put(String.valueOf(file.getFileName()), CopyRecord.UNREADABLE);
  }

  /**
   * What was written beside store format 3: the peer's number, the standing, a key, the settled
   * placement, three words for each other machine that may be serving, and perhaps a last word. In
   * that, colons part the version that a former copy handed over, its epoch, the placement in step,
   * whether the log ends in another's write, the placement of the last meeting, and more.
   */
  private static CopyRecord parseFormat3(String[] words) {
    int machines = (words.length - 4) / 3;
    String[] rest =
        (words.length % 3 == 2 ? words[words.length - 1] : "0:0:0:false").split(":", -1);
    boolean hasLeft = words[1].equals("LEFT");
    Standing standing = hasLeft ? Standing.WRITTEN : Standing.valueOf(words[1]);
    boolean isMoving = hasLeft || machines > 1 || !rest[0].equals("0");
    boolean isSettled = !isMoving && standing != Standing.FOUNDING && rest.length > 4;
    return new CopyRecord(
        standing,
        hasLeft || Boolean.parseBoolean(rest[3]),
        Math.max(Long.parseLong(words[3]), Long.parseLong(rest[2])),
        isMoving ? CopyRecord.UNLISTED_PLACEMENT : 0,
        isSettled ? Long.parseLong(rest[4]) : 0);
  }

  private static String seal(String body) {
    var checksum = new CRC32C();
    checksum.update(body.getBytes(ISO_8859_1));
    return "%08x %s".formatted(checksum.getValue(), body);
  }

  private static void sync(Path fileOrFolder) throws IOException {
    try (FileChannel channel = FileChannel.open(fileOrFolder)) {
      channel.force(true);
    }
  }
}
