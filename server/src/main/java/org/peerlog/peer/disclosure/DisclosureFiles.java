package org.peerlog.peer.disclosure;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.peerlog.peer.file.Durable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One peer's disclosure log on disk: numbered segments, of which the oldest are folded into segment
 * 0, the {@link DisclosureTotals}, when the budget is used up. Not thread-safe.
 *
 * <p>A process never appends to what another wrote, or after a failed write, so a torn block is
 * always a segment's last. A place in the log is a segment's number in the upper half of a long,
 * and a line's number in the lower.
 */
final class DisclosureFiles implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(DisclosureFiles.class);
  private static final long MAX_SEGMENT_BYTES = 8 << 20;
  private static final int TOTALS = 0;
  private static final Pattern NAME = Pattern.compile("[0-9]{9}\\.log");

  private final Path folder;
  private final long budgetBytes;
  private @Nullable FileChannel open;
  private long openBytes;

  /**
   * @param rest stands for what can't be read after the blocks, if anything
   */
  private record Segment(List<DisclosureBlock.Stored> blocks, Disclosed.@Nullable Gap rest) {
    void addTo(DisclosureTotals totals) {
      blocks.forEach(block -> block.decode().forEach(totals::add));
      if (rest != null) {
        totals.add(rest);
      }
    }
  }

  DisclosureFiles(Path folder, long budgetBytes) {
    this.folder = folder;
    this.budgetBytes = budgetBytes;
  }

  void append(ByteBuffer block) throws IOException {
    if (open == null) {
      open = beginSegment();
      openBytes = 0;
    }
    FileChannel segment = open;
    boolean goesOn = false;
    try {
      while (block.hasRemaining()) {
        openBytes += segment.write(block);
      }
      goesOn = openBytes < Math.min(MAX_SEGMENT_BYTES, budgetBytes / 4);
    } finally {
      if (!goesOn) {
        close();
      }
    }
  }

  /** Up to {@code limit} lines from before a place, newest first. */
  Disclosed.Page read(long before, int limit) throws IOException {
    var lines = new ArrayList<Disclosed>();
    for (int segment : segments().reversed()) {
      long start = (long) segment << Integer.SIZE;
      if (start >= before) {
        continue;
      }
      Segment stored = load(segment);
      List<DisclosureBlock.Stored> blocks = stored.blocks;
      long place = start + blocks.stream().mapToLong(DisclosureBlock.Stored::lines).sum();
      if (stored.rest instanceof Disclosed.Gap gap && place < before) {
        if (lines.size() == limit) {
          return new Disclosed.Page(lines, place + 1);
        }
        lines.add(gap);
      }
      for (DisclosureBlock.Stored block : blocks.reversed()) {
        if (place - block.lines() >= before) {
          place -= block.lines();
          continue;
        }
        for (Disclosed line : block.decode().reversed()) {
          if (--place < before) {
            if (lines.size() == limit) {
              return new Disclosed.Page(lines, place + 1);
            }
            lines.add(line);
          }
        }
      }
    }
    return new Disclosed.Page(lines, null);
  }

  private Segment load(int segment) throws IOException {
    byte[] file = Files.readAllBytes(path(segment));
    List<DisclosureBlock.Stored> blocks = DisclosureBlock.scan(file);
    return new Segment(
        blocks,
        (blocks.isEmpty() ? 0 : blocks.getLast().end()) < file.length
            ? new Disclosed.Gap(Files.getLastModifiedTime(path(segment)).toMillis(), 0)
            : null);
  }

  private FileChannel beginSegment() throws IOException {
    Durable.createFolder(folder);
    List<Integer> segments = segments();
    long bytes = 0;
    var surplus = new ArrayList<Integer>();
    for (int segment : segments.reversed()) {
      bytes += Files.size(path(segment));
      if (bytes > budgetBytes && segment != segments.getLast() && segment != TOTALS) {
        surplus.addFirst(segment);
      }
    }
    if (!surplus.isEmpty()) {
      fold(surplus);
    }
    // A full disk leaves the newest empty. Another for each retry would use up the inodes too.
    int newest = segments.isEmpty() ? 0 : segments.getLast();
    return create(path(newest > 0 && Files.size(path(newest)) == 0 ? newest : newest + 1));
  }

  /** A crash may leave some of them to be counted twice, but none to be lost. */
  private void fold(List<Integer> oldest) throws IOException {
    var totals = new DisclosureTotals();
    if (Files.exists(path(TOTALS))) {
      load(TOTALS).addTo(totals);
    }
    for (int segment : oldest) {
      load(segment).addTo(totals);
    }
    Path draft = folder.resolve("totals.new");
    try (FileChannel file = create(draft)) {
      for (ByteBuffer block = totals.toBlock(); block.hasRemaining(); ) {
        file.write(block);
      }
      file.force(false);
    }
    Files.move(draft, path(TOTALS), StandardCopyOption.ATOMIC_MOVE);
    Durable.sync(folder);
    for (int segment : oldest) {
      Files.delete(path(segment));
      LOG.info(
          "kept only the totals of {}, the oldest part of a full disclosure log", path(segment));
    }
  }

  private static FileChannel create(Path file) throws IOException {
    return FileChannel.open(
        file,
        Set.of(
            StandardOpenOption.CREATE,
            StandardOpenOption.TRUNCATE_EXISTING,
            StandardOpenOption.WRITE),
        PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------")));
  }

  private List<Integer> segments() throws IOException {
    if (!Files.isDirectory(folder)) {
      return List.of();
    }
    try (Stream<Path> files = Files.list(folder)) {
      return files
          .map(file -> String.valueOf(file.getFileName()))
          .filter(NAME.asMatchPredicate())
          .map(name -> Integer.valueOf(name.substring(0, name.indexOf('.'))))
          .sorted()
          .toList();
    }
  }

  private Path path(int segment) {
    return folder.resolve(String.format(Locale.ROOT, "%09d.log", segment));
  }

  /** Syncs and ends the segment; the next append begins another. */
  @Override
  public void close() throws IOException {
    try (FileChannel segment = open) {
      open = null;
      if (segment != null) {
        segment.force(false);
        Durable.sync(folder);
      }
    }
  }
}
