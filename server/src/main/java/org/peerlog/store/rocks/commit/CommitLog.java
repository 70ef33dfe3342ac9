package org.peerlog.store.rocks.commit;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.peerlog.store.rocks.database.StoreFolder;
import org.peerlog.value.ByteWriter;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Makes the small appends of all a node's stores durable in one file. A store then applies them
 * without a sync of its own, and after a crash applies them again. It is only a short cut: an
 * append that the log declines is synced by its store.
 *
 * <p>Invariant: a segment is deleted only when each store that wrote to it has synced its own files
 * past that point. So a store that has stopped, or is not opened, keeps its segments for as long as
 * its folder exists.
 */
public final class CommitLog implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(CommitLog.class);
  private static final int SEGMENT_BYTES = 1 << 20;
  private static final String SUFFIX = ".commits";
  private static final Duration PAUSE_AFTER_TROUBLE = Duration.ofMinutes(1);

  /** A segment's file, and how many of its commits are not yet safe elsewhere. */
  private static final class File {
    final Path path;

    /** Null if an earlier process wrote it. */
    final @Nullable Segment segment;

    int needed;

    File(Path path, @Nullable Segment segment) {
      this.path = path;
      this.segment = segment;
    }
  }

  private record Kept(Commit commit, File file) {}

  /** A commit that is in the log, but may not be on the disk. */
  public interface Unsynced {
    void sync() throws IOException;
  }

  private final Path folder;
  private final int segmentBytes;
  private final List<File> files = new ArrayList<>();

  /** By store, oldest first. */
  private final Map<String, Deque<Kept>> kept = new HashMap<>();

  private @Nullable File current;
  private long nextNumber;
  private long pausedUntilNanos = System.nanoTime();

  /** Reads what the last process left. Nobody else may have the folder. */
  public CommitLog(Path folder) throws IOException {
    this(folder, SEGMENT_BYTES);
  }

  public CommitLog(Path folder, int segmentBytes) throws IOException {
    this.folder = folder.toAbsolutePath().normalize();
    this.segmentBytes = segmentBytes;
    for (Path path : segmentsIn(this.folder)) {
      var file = new File(path, null);
      files.add(file);
      Segment.read(path).forEach(commit -> keep(commit, file));
      nextNumber = numberOf(path) + 1;
    }
    for (String store : List.copyOf(kept.keySet())) {
      if (Files.notExists(this.folder.resolve(store).normalize())) {
        release(store, Long.MAX_VALUE);
      }
    }
  }

  private static List<Path> segmentsIn(Path folder) throws IOException {
    if (Files.notExists(folder)) {
      return List.of();
    }
    try (Stream<Path> paths = Files.list(folder)) {
      return paths
          .filter(path -> path.getFileName().toString().matches("\\d{1,18}\\" + SUFFIX))
          .sorted(Comparator.comparingLong(CommitLog::numberOf))
          .toList();
    }
  }

  private static long numberOf(Path segment) {
    return Long.parseLong(segment.getFileName().toString().replace(SUFFIX, ""));
  }

  String nameOf(Path storeFolder) {
    return folder.relativize(storeFolder.toAbsolutePath().normalize()).toString();
  }

  /** Null if the log can't take it just now. */
  synchronized @Nullable Unsynced add(Commit commit) {
    ByteWriter record = commit.encode();
    if (current == null || current.segment == null || !current.segment.takes(record)) {
      current = newFile();
    }
    Segment segment = current == null ? null : current.segment;
    if (current == null || segment == null || !segment.takes(record)) {
      return null;
    }
    int end = segment.add(record);
    keep(commit, current);
    return () -> segment.syncThrough(end);
  }

  private @Nullable File newFile() {
    if (System.nanoTime() - pausedUntilNanos < 0) {
      return null;
    }
    Path path = folder.resolve(nextNumber++ + SUFFIX);
    try {
      StoreFolder.createDurably(folder);
      files.add(new File(path, Segment.create(path, segmentBytes)));
      return files.getLast();
    } catch (IOException e) {
      LOG.warn(
          "{} can't be made ({}); for now, each copy syncs its own writes", path, e.toString());
      pausedUntilNanos = System.nanoTime() + PAUSE_AFTER_TROUBLE.toNanos();
      return null;
    }
  }

  private void keep(Commit commit, File file) {
    kept.computeIfAbsent(commit.store(), _ -> new ArrayDeque<>()).add(new Kept(commit, file));
    file.needed++;
  }

  synchronized List<Commit> commitsOf(String store) {
    return kept.getOrDefault(store, new ArrayDeque<>()).stream().map(Kept::commit).toList();
  }

  /** Whether the store is a reason to keep a segment that is full. */
  synchronized boolean isWaitingFor(String store) {
    Deque<Kept> own = kept.get(store);
    return own != null && !own.isEmpty() && own.getFirst().file() != current;
  }

  /** The store's own files now hold all up to this version. */
  synchronized void release(String store, long version) {
    Deque<Kept> own = kept.get(store);
    while (own != null && !own.isEmpty() && own.getFirst().commit().lastVersion() <= version) {
      own.removeFirst().file().needed--;
    }
  }

  /** Deletes the segments that nobody needs. One that comes back after a crash does no harm. */
  public void trim() {
    List<File> spent;
    synchronized (this) {
      spent = files.stream().filter(file -> file.needed == 0 && file != current).toList();
      files.removeAll(spent);
    }
    for (File file : spent) {
      if (file.segment != null) {
        file.segment.close();
      }
      StoreFolder.deleteScratch(file.path);
    }
  }

  /** After the stores have closed. */
  @Override
  public synchronized void close() {
    current = null;
    trim();
    for (File file : files) {
      if (file.segment != null) {
        file.segment.close();
      }
    }
  }
}
