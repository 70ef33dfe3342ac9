package org.peerlog.peer.disclosure;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;

import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.BasicFileAttributes;
import java.nio.file.attribute.FileTime;
import java.time.InstantSource;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.peerlog.datalog.directory.Peer;
import org.peerlog.datalog.engine.api.Disclosures;
import org.peerlog.datalog.value.Text;
import org.peerlog.datalog.value.Value;
import org.peerlog.peer.file.Durable;
import org.peerlog.peer.process.Failures;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * For each peer on this node, who asked for what and how much left. A worker only packs a few bytes
 * into memory; one background thread writes them, four times a second.
 *
 * <p>Invariant: while the process lives, an entry is either written or counted in a {@link
 * Disclosed.Gap}. Memory is bounded, so a disk that stays full costs entries, but never silently. A
 * process that ends without having written and synced them all leaves a gap at the next start.
 */
public final class DisclosureLog implements Disclosures, AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(DisclosureLog.class);
  private static final long FLUSH_MILLIS = 250;
  private static final int MAX_UNWRITTEN_BYTES = 8 << 20;

  /**
   * This file exists only between an orderly stop and the next start. It marks the stop and not the
   * run, because a full disk can keep a file from being made, but not from being removed. It names
   * the run, and so does a file outside the data folder, which does not go back with an old disk.
   * It also has the files' state, since older files may be copied over them.
   */
  private static final String STOPPED = ".stopped";

  private static final String GUESSERS = ".guessers";

  /**
   * A file system that keeps no time of creation gives that of modification, which is set to this.
   */
  private static final FileTime NO_TIME = FileTime.fromMillis(0);

  private final Path folder;
  private final Path lastRunFile;
  private final String run = UUID.randomUUID() + "\n";
  private final long budgetBytes;
  private final InstantSource clock;
  private final Counter lost;
  private final GuessBudgets guesses;
  private final Map<Text, Book> books = new ConcurrentHashMap<>();
  private final ScheduledExecutorService writer =
      Executors.newSingleThreadScheduledExecutor(
          Thread.ofPlatform().name("disclosures").daemon().factory());

  /** Whether {@link #begin} has accounted for the run before this one. */
  private volatile boolean hasBegun;

  private boolean hasRunBefore;
  private String savedGuessers = "";

  /**
   * @param lastRunFile outside the data folder
   * @param budgetBytes of disk, for each peer
   */
  public DisclosureLog(
      Path folder, Path lastRunFile, long budgetBytes, InstantSource clock, MeterRegistry metrics) {
    this.folder = folder;
    this.lastRunFile = lastRunFile;
    this.budgetBytes = budgetBytes;
    this.clock = clock;
    this.guesses = new GuessBudgets(clock);
    this.lost =
        Counter.builder("peerlog.disclosures.lost")
            .description("Entries of the disclosure log that could not be written")
            .register(metrics);
    var _ =
        writer.scheduleWithFixedDelay(
            Failures.guarded(
                () -> {
                  books.values().forEach(Book::flush);
                  saveGuessers();
                }),
            FLUSH_MILLIS,
            FLUSH_MILLIS,
            TimeUnit.MILLISECONDS);
  }

  /** For a node that has held copies before. If its logs are gone, {@link #begin} adds a gap. */
  public void expectEarlierRun() {
    hasRunBefore = true;
  }

  /**
   * To be called before the node answers anything. Unless its last run stopped in order, each log
   * gets a gap.
   *
   * @param hosted the peers on this node, since one may have lost the only entries that it had
   */
  public void begin(Collection<Text> hosted) {
    hasBegun = true;
    Set<Text> peers = new LinkedHashSet<>(hosted);
    try {
      boolean isNew = !Files.exists(folder) && !hasRunBefore;
      Durable.createFolder(folder);
      if (Files.exists(folder.resolve(GUESSERS))) {
        guesses.restore(new String(Files.readAllBytes(folder.resolve(GUESSERS)), UTF_8));
      }
      boolean hasStopped = takeMarkOfStop();
      Files.writeString(lastRunFile, run); // A snapshot may have a hard link to it.
      Files.delete(lastRunFile); // So that each run's has another time of creation.
      Durable.sync(Files.setLastModifiedTime(Files.writeString(lastRunFile, run), NO_TIME));
      if (isNew || hasStopped) {
        return;
      }
      try (Stream<Path> logs = Files.list(folder)) {
        logs.filter(Files::isDirectory)
            .forEach(each -> peers.add(Value.of(String.valueOf(each.getFileName()))));
      }
    } catch (IOException e) {
      LOG.error("can't tell whether the disclosure logs are whole: {}", e.toString());
    }
    for (Text peer : peers) {
      Book book = books.computeIfAbsent(peer, Book::new);
      book.addGap(clock.millis());
      book.flush();
    }
  }

  private boolean takeMarkOfStop() throws IOException {
    Path mark = folder.resolve(STOPPED);
    if (!Files.exists(mark)) {
      return false;
    }
    String stopped = new String(Files.readAllBytes(mark), UTF_8);
    var times = Files.readAttributes(mark, BasicFileAttributes.class);
    boolean isCopy = times.creationTime().compareTo(times.lastModifiedTime()) > 0;
    Files.delete(mark);
    Durable.sync(folder);
    String lastRun =
        Files.exists(lastRunFile) ? new String(Files.readAllBytes(lastRunFile), UTF_8) : "";
    // An earlier release's mark has only the run, so only its times can show that it is a copy.
    return (stopped.equals(lastRun) && !isCopy) || stopped.equals(lastRun + stateOfFiles());
  }

  /**
   * No copy of a file keeps its time of creation. Nor that of change, but {@code chmod} moves it.
   */
  private String stateOfFiles() throws IOException {
    FileTime created = Files.readAttributes(lastRunFile, BasicFileAttributes.class).creationTime();
    try (Stream<Path> files = Files.walk(folder)) {
      return (created.equals(NO_TIME) ? Files.getAttribute(lastRunFile, "unix:ctime") : created)
          + "\n"
          + files
              .filter(file -> file.toString().endsWith(".log"))
              .map(file -> folder.relativize(file) + " " + file.toFile().length() + "\n")
              .sorted()
              .collect(joining());
    } catch (UncheckedIOException e) {
      throw new IOException(e);
    }
  }

  /**
   * For a peer that has left other nodes, which keep what they logged. Its log here gets one gap
   * for each such move.
   *
   * @param leftAtMillis the time of the last placement that took it from a node
   */
  public synchronized void noteEarlierLogs(Text peer, long leftAtMillis) {
    Path mark = folder.resolve(peer.toString()).resolve("left-" + leftAtMillis);
    if (Files.exists(mark)) {
      return;
    }
    books.computeIfAbsent(peer, Book::new).addGap(clock.millis());
    try { // If a crash loses that gap, the next start adds one.
      Durable.createFolder(folder.resolve(peer.toString()));
      Files.createFile(mark);
    } catch (IOException e) {
      LOG.warn("the disclosure log of {} may show a gap twice: {}", peer, e.toString());
    }
  }

  public GuessBudgets guesses() {
    return guesses;
  }

  private void saveGuessers() {
    String refusals = guesses.refusals();
    try {
      if (!refusals.equals(savedGuessers)) {
        Path draft = Files.writeString(folder.resolve(GUESSERS + ".new"), refusals);
        Durable.sync(draft);
        Files.move(draft, folder.resolve(GUESSERS), StandardCopyOption.ATOMIC_MOVE);
        savedGuessers = refusals;
      }
    } catch (IOException e) {
      LOG.debug("can't save who is guessing part numbers; will retry", e);
    }
  }

  @Override
  public void record(Disclosure disclosure) {
    book(disclosure.peer()).add(disclosure, clock.millis());
  }

  /**
   * Reads the disk. The first page has everything recorded before the call.
   *
   * @param before a page's {@code next}, or {@link Long#MAX_VALUE} for the newest
   */
  public Disclosed.Page read(Peer peer, long before, int limit) throws IOException {
    Book book = book(peer);
    synchronized (book.files) {
      book.flush();
      return book.files.read(before, limit);
    }
  }

  private Book book(Peer peer) {
    Book known = books.get(peer.name());
    return known != null ? known : books.computeIfAbsent(peer.name(), Book::new);
  }

  @Override
  public void close() throws IOException {
    writer.close();
    saveGuessers();
    boolean isWhole = hasBegun;
    for (Book book : books.values()) {
      synchronized (book.files) {
        book.flush();
        book.files.close();
        isWhole &= !book.failing;
      }
    }
    if (isWhole) {
      Durable.sync(Files.writeString(folder.resolve(STOPPED), run + stateOfFiles()));
      Durable.sync(folder);
    }
  }

  /** One peer's log. Its own lock guards memory alone, so a worker never waits for the disk. */
  private final class Book {
    private final Text peer;
    private @Nullable DisclosureBlock filling;
    private long dropped;

    /** Its lock guards the two fields after it as well. */
    private final DisclosureFiles files;

    private @Nullable ByteBuffer unwritten;
    private boolean failing;

    Book(Text peer) {
      this.peer = peer;
      this.files = new DisclosureFiles(folder.resolve(peer.toString()), budgetBytes);
    }

    synchronized void add(Disclosure disclosure, long nowMillis) {
      if (filling == null) {
        filling = new DisclosureBlock(nowMillis);
      }
      if (filling.bytes() < MAX_UNWRITTEN_BYTES) {
        filling.add(disclosure, nowMillis);
      } else {
        dropped++;
        lost.increment();
      }
    }

    /** For an unknown number of entries. */
    synchronized void addGap(long nowMillis) {
      if (filling == null) {
        filling = new DisclosureBlock(nowMillis);
      }
      filling.addGap(0);
    }

    void flush() {
      synchronized (files) {
        try {
          writeUnwritten();
          DisclosureBlock block = take();
          unwritten = block == null ? null : block.seal();
          writeUnwritten();
          failing = false;
        } catch (IOException e) {
          if (!failing) {
            LOG.error("can't write the disclosure log of {}; will retry: {}", peer, e.toString());
          }
          failing = true;
        }
      }
    }

    private void writeUnwritten() throws IOException {
      if (unwritten != null) {
        files.append(unwritten.duplicate());
        unwritten = null;
      }
    }

    private synchronized @Nullable DisclosureBlock take() {
      DisclosureBlock block = filling;
      if (block != null && dropped > 0) {
        block.addGap(dropped);
        dropped = 0;
      }
      filling = null;
      return block;
    }
  }
}
