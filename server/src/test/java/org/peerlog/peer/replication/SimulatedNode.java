package org.peerlog.peer.replication;

import it.unimi.dsi.fastutil.HashCommon;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import org.peerlog.datalog.directory.CodeKeys;
import org.peerlog.datalog.directory.Moves;
import org.peerlog.datalog.release.Release;
import org.peerlog.datalog.store.OpenQuery;
import org.peerlog.datalog.store.Pin;
import org.peerlog.datalog.store.ReaderLoss;
import org.peerlog.datalog.store.Reading;
import org.peerlog.datalog.store.Transfer;
import org.peerlog.datalog.value.Text;
import org.peerlog.datalog.value.Value;
import org.peerlog.peer.replication.SimulatedStore.Image;
import org.peerlog.peer.trust.SimulatedWrapping;

/** One copy's process, disk and end of the link, driven by hand. */
final class SimulatedNode implements ReplicatorHost, ReadIndex.Host {
  static final Text PEER = Value.of("acme");

  /** Kills the process wherever it is thrown. */
  static final class Crash extends RuntimeException {
    Crash() {
      super(null, null, false, false);
    }
  }

  /** Sent, and not yet delivered or lost. They outlive the process. */
  final Deque<byte[]> inFlight = new ArrayDeque<>();

  /** Runs around each sync and each send: the moments at which the world can see a change. */
  Runnable diskHazard = () -> {};

  Runnable sendHazard = () -> {};
  Runnable recordHazard = () -> {};
  BiConsumer<Integer, byte[]> toOthers = (_, _) -> {};

  /** Whether frames for the partner go to {@link #inFlight}, and not to {@link #toOthers}. */
  boolean hasOneLink = true;

  Assignment assignment;
  String key;
  long secret;
  @Nullable String lastServingKey;

  /** In the node's own folder. */
  Map<String, List<String>> formerKeys = Map.of();

  /** In the node's own folder, so it outlives the disk. */
  @Nullable CopyRecord record;

  /** In that folder too. */
  Reached reached = Reached.NOTHING;

  /** Null unless a later note is unsynced. */
  private @Nullable Reached syncedReached;

  CodeLedger ledger = new SimulatedLedger();
  final List<Reached> returnedNotes = new ArrayList<>();
  boolean awaitsWitnesses;
  CopyRole role;
  boolean congested;
  List<OpenQuery> readers = List.of();
  List<ReaderLoss> readerLosses = List.of();

  /** This copy's and its partner's, as last heard. */
  List<Long> lostReadersVersions = List.of();

  /** Of all that this copy has saved as its own. */
  long earliestLostVersion = Long.MAX_VALUE;

  final Map<OpenQuery, Long> keptVersions = new HashMap<>();
  final Map<Long, Long> versionAges = new HashMap<>();
  long windowBytes = Long.MAX_VALUE / 2;

  /** A frame of this process was lost, and it has yet to hear so. */
  boolean owedLoss;

  boolean owedRestoration;
  boolean probed;
  int wireVersion = Release.CURRENT.wire().newest();
  int checkpoints;

  private final RandomGenerator random;

  /** The highest version that any node of this world has had, which no disk can turn back. */
  private final AtomicLong clock;

  private final ReplicationLimits limits;
  private final int logEntries;
  private final Map<List<Object>, List<CodeKey>> opened = new HashMap<>();
  private SimulatedStore store;
  private @Nullable Replicator replicator;
  private Status status;
  private ReadIndex.@Nullable View view;
  private ReadIndex readIndex = new ReadIndex(PEER, this);

  SimulatedNode(
      CopyRole role,
      ReplicationLimits limits,
      int logEntries,
      RandomGenerator random,
      AtomicLong clock) {
    this(role, role == CopyRole.PRIMARY ? 0 : 1, limits, logEntries, random, clock);
  }

  SimulatedNode(
      CopyRole role,
      int id,
      ReplicationLimits limits,
      int logEntries,
      RandomGenerator random,
      AtomicLong clock) {
    this.clock = clock;
    this.assignment =
        new Assignment(
            id,
            List.of(new Assignment.Other(1 - id, "key" + (1 - id))),
            Moves.NONE,
            _ -> id,
            node -> "n" + node);
    this.key = "key" + id;
    this.role = role;
    this.limits = limits;
    this.logEntries = logEntries;
    this.random = random;
    this.secret = id;
    this.store = new SimulatedStore(Image.EMPTY, logEntries, () -> {});
    this.status = new Status(role, CopyState.STOPPED, 0, 0, false, List.of(), "not running");
  }

  boolean isUp() {
    return replicator != null;
  }

  Status status() {
    return status;
  }

  SimulatedStore store() {
    return store;
  }

  Image disk() {
    return store.image();
  }

  void start() {
    replaceDisk(disk());
    try {
      replicator = Replicator.start(PEER, role, store, this, limits);
    } catch (Crash crash) {
      crash();
    }
    flush();
  }

  void crash() {
    replicator = null;
    view = null;
    readIndex = new ReadIndex(PEER, this);
    status = new Status(role, CopyState.STOPPED, 0, 0, false, List.of(), "not running");
    owedLoss = false;
    owedRestoration = false;
    probed = false;
  }

  /** As a signal stops it. */
  void stop() {
    event(Replicator::retire);
    event(copy -> copy.close("its node is shutting down"));
    crash();
  }

  /** The running copy finds its store unreadable. */
  void setAside() {
    event(
        copy -> {
          copy.stop("corrupt");
          copy.close("corrupt");
          replaceDisk(disk().setAside(copy.knownVersion()));
        });
  }

  void tick(int times) {
    for (int i = 0; i < times; i++) {
      event(Replicator::tick);
      flush();
    }
  }

  void replaceDisk(Image image) {
    crash();
    store = new SimulatedStore(image, logEntries, () -> diskHazard.run());
  }

  void assume(CopyRole newRole) {
    assume(newRole, assignment);
  }

  void assume(CopyRole newRole, Assignment next) {
    role = newRole;
    event(Replicator::closeForMove);
    assignment = next;
    event(copy -> replicator = copy.successor(newRole));
  }

  /** Does nothing while the process is down. */
  void event(Consumer<Replicator> event) {
    try {
      if (replicator != null) {
        event.accept(replicator);
      }
    } catch (Crash crash) {
      crash();
    }
  }

  /** It needs no turn of the replicator. */
  void readEvent(Consumer<ReadIndex> event) {
    event.accept(readIndex);
    readIndex.flush();
  }

  int partnerNode() {
    return assignment.others().getFirst().node();
  }

  void receive(byte[] fromPartner) {
    event(copy -> copy.received(partnerNode(), fromPartner));
  }

  void losePartner() {
    event(copy -> copy.lost(partnerNode()));
  }

  void regainPartner() {
    event(copy -> copy.restored(partnerNode()));
  }

  void flush() {
    event(Replicator::flush);
  }

  Reading open(Pin pin) {
    return Pins.open(status, readIndex.newestElsewhere(), store, pin);
  }

  @Override
  public void send(int node, byte[] frame) {
    if (node == partnerNode() && hasOneLink) {
      inFlight.add(frame);
      sendHazard.run();
    } else {
      toOthers.accept(node, frame);
    }
  }

  @Override
  public Assignment assignment() {
    return assignment;
  }

  @Override
  public String key() {
    return key;
  }

  @Override
  public @Nullable String lastServingKey() {
    return lastServingKey;
  }

  @Override
  public List<String> formerKeys(long placement) {
    return formerKeys.getOrDefault(key + " " + placement, List.of());
  }

  @Override
  public void saveFormerKeys(long placement, List<String> keys) {
    formerKeys = Map.of(key + " " + placement, keys);
  }

  @Override
  public @Nullable CopyRecord record() {
    return record;
  }

  @Override
  public void save(CopyRecord next) {
    recordHazard.run();
    record = next;
    recordHazard.run();
  }

  @Override
  public void noteReached(Reached next) {
    syncedReached = syncedReached == null ? reached : syncedReached;
    reached = next;
  }

  @Override
  public void syncReached() {
    syncedReached = null;
  }

  /** A crash that also takes what the node's own folder had not synced. */
  void cutPower() {
    crash();
    reached = syncedReached == null ? reached : syncedReached;
    syncedReached = null;
  }

  @Override
  public Reached reached() {
    return reached;
  }

  @Override
  public CodeLedger ledger() {
    return ledger;
  }

  @Override
  public long unusedVersion(long above) {
    return clock.updateAndGet(highest -> Math.max(highest, above) + 10);
  }

  @Override
  public Collection<Reached> returnedNotes() {
    return returnedNotes;
  }

  @Override
  public boolean awaitsWitnesses() {
    return awaitsWitnesses;
  }

  @Override
  public void probe(int node) {
    probed = true;
  }

  @Override
  public List<OpenQuery> readers() {
    return readers;
  }

  @Override
  public void keepVersionFor(List<OpenQuery> queries, long version, boolean mayWaitForEntry) {
    queries.forEach(query -> keptVersions.putIfAbsent(query, version));
  }

  @Override
  public void adoptKeptVersions(Map<OpenQuery, Long> versions) {
    versions.forEach(keptVersions::putIfAbsent);
  }

  @Override
  public List<ReaderLoss> takeReaderLosses(boolean isMeeting) {
    return isMeeting ? readerLosses : List.of();
  }

  @Override
  public void heardReaderLosses(
      List<ReaderLoss> losses, boolean isServing, long ownVersion, long partnersVersion) {
    lostReadersVersions = List.of(ownVersion, partnersVersion);
    earliestLostVersion = Math.min(earliestLostVersion, ownVersion);
  }

  @Override
  public Map<Long, Long> versionAges() {
    return versionAges;
  }

  @Override
  public void heardVersionAges(Map<Long, Long> ages) {
    versionAges.putAll(ages);
  }

  @Override
  public void recallKeptVersions() {
    if (isUp()) { // It has installed a checkpoint, which has no losses.
      earliestLostVersion = Long.MAX_VALUE;
    }
  }

  @Override
  public Map<OpenQuery, Long> keptVersions() {
    return Map.copyOf(keptVersions);
  }

  @Override
  public boolean isCongested(int node) {
    return congested;
  }

  @Override
  public SendWindow openWindow(int node) {
    return new SendWindow() {
      private long held;

      @Override
      public boolean tryTake(long bytes) {
        boolean fits = held == 0 || held + bytes <= windowBytes;
        held += fits ? bytes : 0;
        return fits;
      }

      @Override
      public void release(long bytes) {
        held -= bytes;
      }

      @Override
      public void close() {}
    };
  }

  @Override
  public Spool openSpool() {
    return new Spool() {
      private final Deque<byte[]> frames = new ArrayDeque<>();

      @Override
      public void add(byte[] frame) {
        frames.add(frame);
      }

      @Override
      public boolean isEmpty() {
        return frames.isEmpty();
      }

      @Override
      public byte[] first() {
        return frames.getFirst();
      }

      @Override
      public void removeFirst() {
        frames.removeFirst();
      }

      @Override
      public void close() {}
    };
  }

  @Override
  public int wireVersion(int node) {
    return wireVersion;
  }

  @Override
  public ReadIndex.@Nullable View view() {
    return view;
  }

  @Override
  public void publish(Status next, ReadIndex.@Nullable View nextView) {
    status = next;
    clock.accumulateAndGet(next.storedVersion(), Math::max);
    view = nextView;
    readIndex.flush();
  }

  @Override
  public Transfer checkpoint(byte[] bookmark) {
    checkpoints++;
    return store.transfer(bookmark);
  }

  /** Differs between the two nodes and between places, which is all that the protocol needs. */
  @Override
  public long mac(long version, long epoch) {
    return (31 * epoch + version) * 64 + secret + 1;
  }

  @Override
  public List<CodeKey> ownersKeys() {
    if (!(assignment.moves().codeKeys() instanceof CodeKeys keys)) {
      return List.of();
    }
    return opened.computeIfAbsent(
        List.of(key, keys),
        _ ->
            Arrays.stream(SimulatedWrapping.unwrap(key, keys))
                .<CodeKey>mapToObj(
                    each ->
                        (version, epoch) -> HashCommon.murmurHash3((31 * epoch + version) ^ each))
                .toList());
  }

  @Override
  public long random() {
    return random.nextLong();
  }
}
