package org.peerlog.copy;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.util.stream.Collectors.joining;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;
import org.peerlog.directory.Peer;
import org.peerlog.replication.CopyRecord;
import org.peerlog.replication.CopyRecord.Meeting;
import org.peerlog.replication.Machine;
import org.peerlog.replication.Position;
import org.peerlog.replication.Reach;
import org.peerlog.replication.Standing;
import org.peerlog.store.StoreFailedException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The {@link CopyRecord} of each peer that this node has held, as a file in the node's own folder.
 * Any thread may read, and one at a time may save for any one peer.
 *
 * <p>A file is one line, written twice so that it survives damage to either: a checksum, the peer's
 * number, the standing, this machine's first key, the settled placement, each other machine's node
 * and two keys, and the rest of the record as one word.
 */
final class CopyRecords {
  private static final Logger LOG = LoggerFactory.getLogger(CopyRecords.class);

  /** No peer's name has a tilde. */
  private static final String DRAFT = "~";

  /** A peer that is removed and admitted again is a new one, and has a new number. */
  private record Saved(int peerId, CopyRecord record) {}

  private final Path folder;
  private final Map<String, Saved> byName = new ConcurrentHashMap<>();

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
    Saved saved = byName.get(HostedCopy.nameOf(peer));
    return saved == null || saved.peerId != peer.id() ? null : saved.record;
  }

  /** By name, whatever number each peer had. */
  Map<String, CopyRecord> all() {
    var all = new HashMap<String, CopyRecord>();
    byName.forEach((name, saved) -> all.put(name, saved.record));
    return all;
  }

  /** Its machines' numbers may have changed since. */
  @Nullable CopyRecord fromBeforeRemoval(Peer peer) {
    Saved saved = byName.get(HostedCopy.nameOf(peer));
    return saved == null || saved.peerId == peer.id() ? null : saved.record;
  }

  void save(Peer peer, CopyRecord record) {
    var words = new ArrayList<String>();
    words.addAll(List.of(String.valueOf(peer.id()), record.standing().name(), record.firstKey()));
    words.add(String.valueOf(record.settledAtMillis()));
    for (Machine other : record.others()) {
      words.addAll(List.of(String.valueOf(other.node()), other.firstKey(), other.key()));
    }
    Position handedOver = record.handedOver().furthest();
    words.add(
        Stream.of(
                handedOver.version(),
                handedOver.epoch(),
                record.inStepAtMillis(),
                record.endsInOthersWrite(),
                record.lastMeeting().placedAtMillis(),
                record.lastMeeting().key(),
                record.lastMeeting().serial(),
                text(record.handedOver()))
            .map(String::valueOf)
            .collect(joining(":")));
    String name = HostedCopy.nameOf(peer);
    String line = seal(String.join(" ", words)) + "\n";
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
    byName.put(name, new Saved(peer.id(), record));
  }

  private void read(Path file) throws IOException {
    for (String line : Files.readAllLines(file, ISO_8859_1)) {
      String body = line.substring(line.indexOf(' ') + 1);
      if (line.equals(seal(body))) {
        String[] words = body.split(" ", -1);
        var others = new ArrayList<Machine>();
        int i = 4;
        for (; i + 3 <= words.length; i += 3) {
          others.add(new Machine(Integer.parseInt(words[i]), words[i + 1], words[i + 2]));
        }
        String[] rest = (i < words.length ? words[i] : "0:0:0:false").split(":", -1);
        var record =
            new CopyRecord(
                words[2],
                Standing.valueOf(words[1]),
                others,
                Long.parseLong(words[3]),
                rest.length > 7 ? reach(rest[7]) : Reach.of(position(rest)),
                Long.parseLong(rest[2]),
                Boolean.parseBoolean(rest[3]),
                rest.length > 4
                    ? new Meeting(Long.parseLong(rest[4]), rest[5], Long.parseLong(rest[6]))
                    : Meeting.NONE);
        byName.put(
            String.valueOf(file.getFileName()), new Saved(Integer.parseInt(words[0]), record));
        return;
      }
    }
    LOG.warn("{} is damaged, and is ignored", file);
  }

  private static String text(Reach reach) {
    return reach.marks().stream()
        .map(mark -> mark.place().version() + "/" + mark.place().epoch() + "/" + mark.adopted())
        .collect(joining(","));
  }

  private static Reach reach(String text) {
    return new Reach(
        Stream.of(text.split(",", -1))
            .filter(mark -> !mark.isEmpty())
            .map(mark -> mark.split("/", -1))
            .map(numbers -> new Reach.Mark(position(numbers), Long.parseLong(numbers[2])))
            .toList());
  }

  private static Position position(String[] numbers) {
    return new Position(Long.parseLong(numbers[0]), Long.parseLong(numbers[1]));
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
