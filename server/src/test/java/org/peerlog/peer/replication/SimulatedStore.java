package org.peerlog.peer.replication;

import static org.peerlog.datalog.value.Invariants.check;

import java.io.ByteArrayOutputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.function.Consumer;
import java.util.function.LongPredicate;
import java.util.function.LongUnaryOperator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.peerlog.datalog.language.Program;
import org.peerlog.datalog.language.ast.Index;
import org.peerlog.datalog.store.Checkpoint;
import org.peerlog.datalog.store.ConflictException;
import org.peerlog.datalog.store.Contents;
import org.peerlog.datalog.store.Entry;
import org.peerlog.datalog.store.FactHasher;
import org.peerlog.datalog.store.Forgotten;
import org.peerlog.datalog.store.Generations;
import org.peerlog.datalog.store.Installation;
import org.peerlog.datalog.store.OpenQuery;
import org.peerlog.datalog.store.Page;
import org.peerlog.datalog.store.Part;
import org.peerlog.datalog.store.ReaderLoss;
import org.peerlog.datalog.store.Reading;
import org.peerlog.datalog.store.Reception;
import org.peerlog.datalog.store.SkipEpochs;
import org.peerlog.datalog.store.Snapshot;
import org.peerlog.datalog.store.Store;
import org.peerlog.datalog.store.StoreFailedException;
import org.peerlog.datalog.store.SumScan;
import org.peerlog.datalog.store.Transfer;
import org.peerlog.datalog.store.Write;
import org.peerlog.datalog.value.ByteReader;
import org.peerlog.datalog.value.ByteWriter;
import org.peerlog.datalog.value.MalformedException;
import org.peerlog.datalog.value.Value;

/** A store in memory, whose writes are just names, and which can fail in the middle of any sync. */
final class SimulatedStore implements Store {
  /** All that survives a crash. */
  record Image(
      List<Entry> entries,
      long firstLogged,
      byte[] metadata,
      long lostVersion,
      Forgotten forgotten,
      byte[] note) {
    static final Image EMPTY = new Image(List.of(), 1, new byte[0]);

    Image(List<Entry> entries, long firstLogged, byte[] metadata, long lostVersion) {
      this(entries, firstLogged, metadata, lostVersion, Forgotten.NOTHING, new byte[0]);
    }

    Image with(Forgotten order) {
      return new Image(entries, firstLogged, metadata, lostVersion, order, note);
    }

    Image withNote(byte[] synced) {
      return new Image(entries, firstLogged, metadata, lostVersion, forgotten, synced);
    }

    Image(List<Entry> entries, long firstLogged, byte[] metadata) {
      this(entries, firstLogged, metadata, 0);
    }

    /** What is left once an unreadable store has been set aside. */
    Image setAside(long version) {
      return new Image(List.of(), 1, metadata, Math.max(1, Math.max(lostVersion, version)))
          .withNote(note);
    }

    Image withoutMetadata() {
      return new Image(entries, firstLogged, new byte[0], lostVersion);
    }

    /** What restoring a backup of this disk gives: the log, without the copy's own metadata. */
    Image asBackup() {
      return new Image(entries, firstLogged, new byte[0]);
    }

    /** The same, with the mark that a restore leaves. */
    Image asBackup(long stamp) {
      var restored = new SimulatedStore(asBackup(), 1, () -> {});
      RestoredStore.mark(restored, entries.size(), stamp);
      return restored.image();
    }

    /** What a bad checksum in the log leaves: the entries before it, and all of the metadata. */
    Image withoutLast(int count) {
      int kept = Math.max(0, entries.size() - count);
      while (kept > 0 && isSkipped(entries.get(kept - 1))) {
        kept--; // A skip is one step, and is lost whole.
      }
      return new Image(
              entries.subList(0, kept), Math.min(firstLogged, kept + 1), metadata, lostVersion)
          .withNote(note);
    }

    List<String> content() {
      return entries.stream().map(e -> new String(e.payload(), StandardCharsets.UTF_8)).toList();
    }
  }

  /** What a reader sees: the names of the writes up to its version. */
  record View(long version, List<String> content) implements Snapshot {
    @Override
    public Program program() {
      return Program.EMPTY;
    }

    @Override
    public Program currentProgram() {
      return Program.EMPTY;
    }

    @Override
    public Page read(Index index, Value[] key) {
      return Page.EMPTY;
    }

    @Override
    public long epoch() {
      return 1;
    }

    @Override
    public boolean isUnchanged(int keyHash, long otherVersion) {
      return false;
    }

    @Override
    public long generation() {
      return Generations.of(this);
    }
  }

  private final int logEntries;
  private final Runnable hazard;
  private Image image;
  private byte[] unsyncedNote = new byte[0];
  private long logKeptAfter = Long.MAX_VALUE;
  private final List<Part> parts = new ArrayList<>();
  private int prepared;
  private int openFiles;

  /**
   * @param hazard runs just before and just after each change reaches the disk, and may throw
   */
  SimulatedStore(Image image, int logEntries, Runnable hazard) {
    this.image = image;
    this.logEntries = logEntries;
    this.hazard = hazard;
  }

  static Write write(String name) {
    return new Write.Facts(Map.of(), Map.of(name, List.of()), OptionalLong.empty());
  }

  /** A write that applies only on top of a version. */
  static Write write(String name, long ifVersion) {
    return new Write.Facts(Map.of(), Map.of(name, List.of()), OptionalLong.of(ifVersion));
  }

  /** A write that has parts. Its name, in a log, is followed by a slash and their number. */
  static Write largeWrite(String name, int parts, OptionalLong ifVersion) {
    return new Write.Difference(
        0,
        0,
        Map.of(),
        ifVersion,
        bytes(name + "/" + parts),
        partsOf(name, parts).stream().map(SimulatedStore::bytes).iterator());
  }

  private static List<String> partsOf(String name, int count) {
    return IntStream.range(0, count).mapToObj(index -> name + "#" + index).toList();
  }

  private static byte[] bytes(String text) {
    return text.getBytes(StandardCharsets.UTF_8);
  }

  private static String text(byte[] bytes) {
    return new String(bytes, StandardCharsets.UTF_8);
  }

  boolean hasParts() {
    return !parts.isEmpty();
  }

  @Override
  public void appendPart(Part part) {
    if (part.index() == 0) {
      parts.clear();
    }
    if (part.version() != lastVersion() + 1 || part.index() != parts.size()) {
      throw new MalformedException("a part is out of place");
    }
    hazard.run();
    parts.add(part);
  }

  @Override
  public void dropParts() {
    parts.clear();
  }

  /** A real store can't tell whether it has all of an entry's parts, so the protocol must. */
  private boolean finishesParts(Entry entry) {
    String[] nameAndCount = text(entry.payload()).split("/", -1);
    if (nameAndCount.length == 1) {
      return false;
    }
    List<String> held = parts.stream().map(part -> text(part.payload())).toList();
    check(
        held.equals(partsOf(nameAndCount[0], Integer.parseInt(nameAndCount[1])))
            && parts.stream()
                .allMatch(
                    part -> part.version() == entry.version() && part.epoch() == entry.epoch()),
        "%s was appended after the parts %s",
        nameAndCount[0],
        held);
    return true;
  }

  @Override
  public Path scratchFolder() {
    throw new UnsupportedOperationException();
  }

  Image image() {
    return image;
  }

  /** Checkpoints and installations that have not been closed. */
  int openFiles() {
    return openFiles;
  }

  @Override
  public long lastVersion() {
    return image.entries.size();
  }

  @Override
  public long lastMac() {
    return image.entries.isEmpty() ? 0 : image.entries.getLast().mac();
  }

  @Override
  public long epochAt(long version) {
    return version == 0 ? 0 : image.entries.get((int) version - 1).epoch();
  }

  @Override
  public Entry prepare(Write write, long epoch) {
    long newest = lastVersion() + prepared;
    long wanted = write instanceof Write.Rules ? newest : write.ifVersion().orElse(newest);
    if (prepared == 0
        ? !SkipEpochs.isUnwrittenSince(wanted, newest, this::epochAt)
        : wanted != newest) {
      throw new ConflictException(
          wanted, newest, prepared == 0 && SkipEpochs.isCutOff(wanted, newest, this::epochAt));
    }
    String name =
        switch (write) {
          case Write.Rules rules -> rules.source();
          case Write.Facts facts -> String.join("", facts.add().keySet());
          case Write.Difference difference -> text(difference.entry());
        };
    prepared++;
    return new Entry(newest + 1, epoch, name.getBytes(StandardCharsets.UTF_8));
  }

  @Override
  public void abandonPrepared() {
    prepared = 0;
  }

  @Override
  public void append(List<Entry> entries) {
    prepared = Math.max(0, prepared - entries.size());
    sync(with(entries));
  }

  @Override
  public List<byte[]> trialOf(Entry entry) {
    return List.of();
  }

  @Override
  public OptionalLong sum(FactHasher hasher) {
    return OptionalLong.of(Arrays.stream(changesOfSum(image.entries, hasher)).sum());
  }

  @Override
  public LongPredicate readableVersions() {
    return version -> snapshot(version, lastVersion()) instanceof Reading.Ready;
  }

  @Override
  public SumScan scanSums(FactHasher hasher, LongUnaryOperator weightBefore) {
    long[] changes = changesOfSum(image.entries, hasher);
    return new SumScan() {
      private int stepsLeft = 1 + changes.length % 3;

      @Override
      public boolean advance() {
        return --stepsLeft > 0;
      }

      @Override
      public OptionalLong finish() {
        long sum = 0;
        long total = 0;
        for (int version = 1; version <= changes.length; version++) {
          sum += changes[version - 1];
          total +=
              sum * (weightBefore.applyAsLong(version + 1L) - weightBefore.applyAsLong(version));
        }
        return OptionalLong.of(total);
      }

      @Override
      public void close() {}
    };
  }

  @Override
  public boolean couldHavePrepared(List<Entry> entries) {
    return true;
  }

  @Override
  public long[] changesOfSum(List<Entry> entries, FactHasher hasher) {
    return entries.stream()
        .map(Entry::payload)
        .mapToLong(name -> name.length == 0 ? 0 : hasher.ofFact("f", name, 0, name.length))
        .toArray();
  }

  @Override
  public long changeOfSum(Part part, FactHasher hasher) {
    return 0;
  }

  /**
   * Each version gets an entry with no name. Those between keep the last readable as their code.
   */
  @Override
  public void skipTo(long version, long epoch, long mac, long epochBetween, long lastReadable) {
    parts.clear();
    var all = new ArrayList<>(image.entries);
    while (all.size() + 1 < version) {
      all.add(new Entry(all.size() + 1, epochBetween, new byte[0], lastReadable));
    }
    all.add(new Entry(version, epoch, new byte[0], mac));
    sync(
        new Image(
            all, version + 1, image.metadata, image.lostVersion, image.forgotten, image.note));
  }

  private Image with(List<Entry> entries) {
    var all = new ArrayList<>(image.entries);
    long firstLogged = image.firstLogged;
    for (Entry entry : entries) {
      check(entry.version() == all.size() + 1, "version %d is out of order", entry.version());
      firstLogged = finishesParts(entry) ? entry.version() + 1 : firstLogged;
      parts.clear();
      all.add(entry);
    }
    return new Image(
        all,
        Math.max(firstLogged, all.size() + 1 - logEntries),
        image.metadata,
        image.lostVersion,
        image.forgotten,
        image.note);
  }

  @Override
  public long firstLoggedVersion() {
    return image.firstLogged;
  }

  @Override
  public List<Entry> readLog(long fromVersion, int maxBytes) {
    var entries = new ArrayList<Entry>();
    int bytes = 0;
    for (long v = fromVersion;
        v >= image.firstLogged && v <= lastVersion() && bytes < maxBytes;
        v++) {
      entries.add(image.entries.get((int) v - 1));
      bytes += entries.getLast().payload().length;
    }
    return entries;
  }

  @Override
  public byte[] metadata() {
    return image.metadata;
  }

  @Override
  public void saveMetadata(byte[] metadata) {
    sync(new Image(image.entries, image.firstLogged, metadata, 0, image.forgotten, image.note));
  }

  @Override
  public void saveInterimMetadata(byte[] metadata) {
    sync(
        new Image(
            image.entries,
            image.firstLogged,
            metadata,
            image.lostVersion,
            image.forgotten,
            image.note));
  }

  /** Every crash here is a power cut, which loses what was not synced. */
  @Override
  public void saveNote(byte[] note) {
    unsyncedNote = note;
  }

  @Override
  public void syncNote() {
    sync(image.withNote(unsyncedNote));
  }

  @Override
  public void noteServed(long version) {}

  @Override
  public boolean hasUnsyncedTime() {
    return false;
  }

  @Override
  public void syncTimeIfIdle() {}

  @Override
  public long versionServedBy(long millis) {
    return 0;
  }

  @Override
  public Map<Long, Long> servedTimes(long fromVersion, long throughVersion) {
    return Map.of();
  }

  @Override
  public void addServedTimes(Map<Long, Long> times) {}

  @Override
  public byte[] noteAtOpening() {
    return image.note;
  }

  @Override
  public long lostVersion() {
    return image.lostVersion;
  }

  /** A checkpoint that is cut into a few pieces whatever its size. */
  @Override
  public Transfer transfer(byte[] bookmark) {
    long version = lastVersion();
    var out = new ByteWriter(64).putVarint(lastVersion());
    image.entries.forEach(
        entry -> out.putVarint(entry.epoch()).putBytes(entry.payload()).putLong(entry.mac()));
    byte[] file = out.toArray();
    openFiles++;
    return new Transfer() {
      private int offset;

      @Override
      public long version() {
        return version;
      }

      @Override
      public byte @Nullable [] next(int maxBytes) {
        int from = offset;
        offset = Math.min(file.length, from + 1 + file.length / 3);
        return from == offset ? null : Arrays.copyOfRange(file, from, offset);
      }

      @Override
      public void close() {
        openFiles--;
      }
    };
  }

  @Override
  public byte[] bookmark() {
    return new byte[0];
  }

  @Override
  public Reception receive() {
    var file = new ByteArrayOutputStream();
    openFiles++;
    return new Reception() {
      @Override
      public void take(byte[] piece) {
        file.writeBytes(piece);
      }

      @Override
      public void commit(Consumer<Contents> check) {
        var in = new ByteReader(file.toByteArray());
        var entries = new ArrayList<Entry>();
        for (int left = in.getCount(); left > 0; left--) {
          entries.add(new Entry(entries.size() + 1, in.getVarint(), in.getBytes(), in.getLong()));
        }
        check.accept(new SimulatedStore(new Image(entries, 1, new byte[0]), 0, () -> {}));
        Forgotten order =
            image.forgotten.before() <= entries.size() ? image.forgotten : Forgotten.NOTHING;
        sync(
            new Image(
                entries, entries.size() + 1, image.metadata, image.lostVersion, order, image.note));
      }

      @Override
      public void close() {
        openFiles--;
      }
    };
  }

  @Override
  public Reading snapshot(long version, long newestVersion) {
    check(version <= newestVersion && newestVersion <= lastVersion(), "%d is not here", version);
    if (version < image.forgotten.before()) {
      return new Reading.VersionGone("forgotten");
    }
    if (image.entries.stream().anyMatch(entry -> hides(entry, version))) {
      return new Reading.VersionGone("given up");
    }
    return new Reading.Ready(new View(version, image.content().subList(0, (int) version)));
  }

  private static boolean hides(Entry entry, long version) {
    return isSkipped(entry) && entry.mac() < version && version <= entry.version();
  }

  /** See {@link SkippedVersions}. */
  private static boolean isSkipped(Entry entry) {
    return entry.payload().length == 0 && entry.epoch() % 4 == 0;
  }

  @Override
  public Forgotten forgotten() {
    return image.forgotten;
  }

  @Override
  public void forget(Forgotten order) {
    sync(image.with(order));
  }

  private void sync(Image next) {
    hazard.run();
    image = next;
    hazard.run();
  }

  @Override
  public void verifyFacts() {}

  // The protocol uses nothing below.

  @Override
  public Installation install() {
    throw new UnsupportedOperationException();
  }

  @Override
  public Map<OpenQuery, Long> keptVersions() {
    return Map.of();
  }

  @Override
  public void saveKeptVersions(
      Map<OpenQuery, Long> added, Collection<OpenQuery> dropped, boolean mayWaitForEntry) {}

  @Override
  public List<ReaderLoss> readerLosses() {
    return List.of();
  }

  @Override
  public void saveReaderLosses(List<ReaderLoss> losses) {}

  /** Only noted, so that the protocol is also tried with a serving copy that needs a checkpoint. */
  @Override
  public void keepLogAfter(long version) {
    logKeptAfter = version;
  }

  long logKeptAfter() {
    return logKeptAfter;
  }

  @Override
  public Checkpoint checkpoint() {
    throw new UnsupportedOperationException();
  }

  @Override
  public long oldestVersion() {
    return 0;
  }

  @Override
  public Map<String, Long> relationSizes() {
    return Map.of();
  }

  @Override
  public void onFailure(Consumer<StoreFailedException> listener) {}

  @Override
  public void close() {}
}
