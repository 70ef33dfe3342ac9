package org.peerlog.peer.copy;

import static java.util.stream.Collectors.toMap;

import io.micrometer.core.instrument.MeterRegistry;
import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;
import javax.crypto.SecretKey;
import org.jspecify.annotations.Nullable;
import org.peerlog.datalog.directory.CodeKeys;
import org.peerlog.datalog.directory.Directory;
import org.peerlog.datalog.directory.Moves;
import org.peerlog.datalog.directory.NodeAddress;
import org.peerlog.datalog.directory.Peer;
import org.peerlog.datalog.directory.Roster;
import org.peerlog.datalog.engine.api.Snapshots;
import org.peerlog.datalog.store.LossAges;
import org.peerlog.datalog.store.OpenQuery;
import org.peerlog.datalog.store.Pin;
import org.peerlog.datalog.store.QueryReader;
import org.peerlog.datalog.store.Reading;
import org.peerlog.datalog.store.Store;
import org.peerlog.datalog.store.StoreFailedException;
import org.peerlog.datalog.store.Stores;
import org.peerlog.datalog.transport.Jobs;
import org.peerlog.datalog.transport.Links;
import org.peerlog.datalog.value.MalformedException;
import org.peerlog.datalog.value.Text;
import org.peerlog.peer.process.Failures;
import org.peerlog.peer.process.Heartbeat;
import org.peerlog.peer.process.WatchedReads;
import org.peerlog.peer.replication.Assignment;
import org.peerlog.peer.replication.CopyRecord;
import org.peerlog.peer.replication.CopyRole;
import org.peerlog.peer.replication.Farewell;
import org.peerlog.peer.replication.FrameHeaders;
import org.peerlog.peer.replication.Reached;
import org.peerlog.peer.replication.ReplicationLimits;
import org.peerlog.peer.replication.RollAnswer;
import org.peerlog.peer.replication.Status;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * All the copies on one node. They share a few threads and one lane of links.
 *
 * <p>Invariant: a copy hears only from the nodes of its peer's other copies, so nobody else can
 * read its log or write to it. Any other may only answer a roll call for itself.
 */
public final class Copies implements Snapshots, Links.Listener, AutoCloseable {
  private static final String RECORDS = "copies";
  private static final String SHUTTING_DOWN = "its node is shutting down";

  /**
   * This node, as its copies know it.
   *
   * @param secret an HMAC key that only this node has, and that outlives its data folder
   * @param unwrap gives those of the keys that are for this node
   * @param key the fingerprint of the key that it has now
   * @param folder the node's own, which outlives its data folder too
   */
  public record Identity(
      int node,
      Supplier<SecretKey> secret,
      Function<CodeKeys, List<SecretKey>> unwrap,
      Supplier<String> key,
      Path folder) {}

  interface ReadListener {
    void noteRead(Peer peer, long version, int originNode);
  }

  private static final Logger LOG = LoggerFactory.getLogger(Copies.class);

  /** These threads mostly wait for the disk, so their number does not follow the cores. */
  private static final int THREADS = 16;

  private static final Reading NOT_HERE = new Reading.Unavailable();

  /**
   * By data folder and peer. They belong to the process, which outlives these copies when its node
   * is admitted again.
   */
  private static final Map<Path, Map<Text, String>> LAST_SERVING_KEYS = new ConcurrentHashMap<>();

  private final Path dataFolder;
  private final Supplier<String> key;
  private final ThreadPoolExecutor pool;
  private final QuickTurns quickTurns;
  private final ScheduledThreadPoolExecutor timer;
  private final CopyResources resources;

  /** By peer id. Replaced, never changed, so that queries read it without a lock. */
  private volatile Int2ObjectMap<HostedCopy> hosted = new Int2ObjectLinkedOpenHashMap<>();

  /** The same copies, as frames address them. */
  private volatile Map<Text, HostedCopy> byName = Map.of();

  /** Those whose peers have or have had three copies. */
  private volatile List<HostedCopy> onceSkippable = List.of();

  private final Map<Path, CompletableFuture<Void>> vacating = new HashMap<>();
  private final WatchedReads reads = new WatchedReads();
  private boolean closed;

  /** The peers whose copies were serving when they were last closed here. */
  private final Set<String> closedServing = new HashSet<>();

  /** Worked out when it is first wanted, and again after each directory. */
  private final AtomicReference<@Nullable CompletableFuture<Farewell>> farewell =
      new AtomicReference<>();

  private final long process = new SecureRandom().nextLong();

  /** By peer, what this node tells a roll call of a copy that has left. */
  private final Map<String, CompletableFuture<RollAnswer>> answers = new ConcurrentHashMap<>();

  private volatile boolean isStuck;
  private volatile ReadListener readListener = (_, _, _) -> {};

  /** The directory that {@link #hosted} follows. */
  private volatile Directory directory = new Directory(-1, List.of(), List.of());

  /** Hosts nothing until {@link #follow} is called. */
  public Copies(
      Identity self, Path dataFolder, Stores stores, Links links, MeterRegistry registry) {
    this(self, dataFolder, stores, links, registry, ReplicationLimits.DEFAULTS);
  }

  Copies(
      Identity self,
      Path dataFolder,
      Stores stores,
      Links links,
      MeterRegistry registry,
      ReplicationLimits limits) {
    key = self.key();
    var records = new CopyRecords(self.folder().resolve(RECORDS));
    this.dataFolder = dataFolder;
    pool =
        new ThreadPoolExecutor(
            THREADS,
            THREADS,
            0,
            TimeUnit.SECONDS,
            new LinkedBlockingQueue<>(), // A task for each copy.
            Thread.ofPlatform().name("replication-", 0).daemon().factory());
    pool.prestartAllCoreThreads(); // There may be no thread to be had later.
    quickTurns = new QuickTurns(pool);
    timer =
        new ScheduledThreadPoolExecutor(
            1, Thread.ofPlatform().name("replication-timer").daemon().factory());
    timer.setRemoveOnCancelPolicy(true);
    timer.setRejectedExecutionHandler(new ThreadPoolExecutor.DiscardPolicy());
    Map<Integer, CatchUpBudget> budgets = new ConcurrentHashMap<>();
    var meters = new CopyMeters(registry, this::all);
    resources =
        new CopyResources(
            self.node(),
            self.secret(),
            self.unwrap(),
            key,
            records,
            stores,
            links,
            node -> budgets.computeIfAbsent(node, _ -> new CatchUpBudget()),
            pool,
            quickTurns,
            timer,
            meters,
            limits,
            reads,
            () -> isStuck,
            new ReturnedNotes(),
            LAST_SERVING_KEYS.computeIfAbsent(dataFolder, _ -> new ConcurrentHashMap<>()));
    var spares = new SpareThreads(pool.getQueue());
    var _ =
        timer.scheduleWithFixedDelay(
            Failures.guarded(
                () -> {
                  spares.tick();
                  quickTurns.tick();
                  hosted.values().forEach(HostedCopy::tick);
                }),
            ReplicationLimits.TICK_MILLIS,
            ReplicationLimits.TICK_MILLIS,
            TimeUnit.MILLISECONDS);
  }

  /** Call it after the query workers have been added, so that this job gives way to theirs. */
  public void takeQuickTurnsAmong(Jobs jobs) {
    quickTurns.start(jobs);
  }

  /** Where a node keeps its copy of a peer. */
  public static Path folderOf(Path dataFolder, String peer) {
    return dataFolder.resolve("peers").resolve(peer);
  }

  /**
   * Starts, stops and reassigns copies to match a directory, in the background. The folder of a
   * copy that has moved away is left for the operator to delete.
   */
  public synchronized void follow(Directory next) {
    if (closed || next.serial() < directory.serial()) {
      return;
    }
    farewell.set(null);
    List<Peer> served =
        all().stream().filter(copy -> copy.status().serving()).map(Copy::peer).toList();
    all().forEach(copy -> closedServing.remove(HostedCopy.nameOf(copy.peer())));
    served.forEach(peer -> closedServing.add(HostedCopy.nameOf(peer)));
    served.forEach(
        peer -> resources.lastServingKeys().put(peer.name(), directory.keyOf(resources.node())));
    host(next.peers().stream().filter(peer -> peer.livesOn(resources.node())).toList(), next);
    all().forEach(copy -> answers.remove(HostedCopy.nameOf(copy.peer())));
    directory = next;
    String ownKey = key.get();
    for (Peer peer : next.peers()) {
      String name = HostedCopy.nameOf(peer);
      if (!peer.livesOn(resources.node())
          && next.moves(peer).hasLeft(ownKey, Roster.NO_STAMP)
          && !answers.containsKey(name)) {
        boolean wasServing = closedServing.contains(name);
        // In turn with the closing of the copy, and before the next one opens.
        CompletableFuture<RollAnswer> answer =
            vacated(peer)
                .thenRun(() -> noteLeaving(peer, next.moves(peer)))
                .thenApply(_ -> readAnswer(name, wasServing))
                .thenApply(
                    read ->
                        read.remembering(
                            resources.records().reachedFile(peer).read(), next.moves(peer)));
        answers.put(name, answer);
        vacating.put(folderOf(peer), answer.thenRun(() -> {}));
      }
    }
  }

  private void noteLeaving(Peer peer, Moves moves) {
    try {
      if (resources.records().get(peer) instanceof CopyRecord record
          && !record.left(moves).equals(record)) {
        resources.records().save(peer, record.left(moves));
      }
    } catch (StoreFailedException e) {
      LOG.warn("{}: can't note that its copy has left: {}", peer.name(), e.getMessage());
    }
  }

  private RollAnswer readAnswer(String peer, boolean wasServing) {
    try (Store store = openIfThere(folderOf(dataFolder, peer))) {
      return store == null
          ? RollAnswer.ofNoStore(process)
          : RollAnswer.of(process, store, wasServing);
    } catch (StoreFailedException e) {
      LOG.warn("{}: the copy that has left can't be read: {}", peer, e.getMessage());
      return RollAnswer.ofUnreadStore(process);
    }
  }

  /** The longest {@link Copy#openWatched} that is under way, or null. */
  public @Nullable Heartbeat oldestRead() {
    return reads.oldest();
  }

  /** While the node is stuck, no copy says that it serves, and none can be read. */
  public void setStuck(boolean stuck) {
    isStuck = stuck;
  }

  /** For a peer from before there were records. Without its store, it must not pass for new. */
  public void expectStoreOf(Peer peer) {
    if (resources.records().get(peer) == null && !Files.isDirectory(folderOf(peer))) {
      resources.records().save(peer, CopyRecord.UNREADABLE);
    }
  }

  /** While it is set, copies that have all just started do not begin to serve. */
  void setAwaitingWitnesses(boolean awaits) {
    resources.returnedNotes().areAwaited = awaits;
    hosted.values().forEach(copy -> copy.restored(copy.peer().primary()));
  }

  /** A witness has handed back a note of this node's own. */
  void recall(Text peer, ReturnedNotes.Source source, Reached note) {
    if (resources.returnedNotes().of(peer).put(source, note) == null
        && hosted(peer) instanceof HostedCopy copy) {
      copy.wake();
    }
  }

  /** Whether the peer's copy has yet to see a returned note, or lacks the write that one shows. */
  boolean hasNotesToJudge(Text peer) {
    return !resources.returnedNotes().of(peer).isEmpty();
  }

  void onRead(ReadListener listener) {
    readListener = listener;
  }

  @Override
  public void noteRead(Peer peer, long version, int originNode) {
    readListener.noteRead(peer, version, originNode);
  }

  Collection<HostedCopy> hosted() {
    return byName.values();
  }

  @Nullable HostedCopy hosted(Text peer) {
    return byName.get(peer);
  }

  /** Whether the node with this folder has held a copy, whatever has become of its data. */
  public static boolean hasRecords(Path nodeFolder) {
    return nodeFolder.resolve(RECORDS).toFile().list() instanceof String[] names
        && names.length > 0;
  }

  /** The machine with this key, which the directory no longer lists, has stopped serving. */
  public void departed(String formerKey, Farewell itsFarewell) {
    departed(formerKey, itsFarewell, _ -> true);
  }

  /** The same, for some of the peers. */
  public void departed(String formerKey, Farewell itsFarewell, Predicate<Peer> concerns) {
    for (Peer peer : directory.peers()) {
      if (hosted.get(peer.id()) instanceof HostedCopy copy && concerns.test(peer)) {
        copy.departed(formerKey, itsFarewell);
      }
    }
  }

  /** For a node that has been dismissed, and hosts nothing. It does not block. */
  public Farewell farewell() {
    if (farewell.get() instanceof CompletableFuture<Farewell> begun) {
      return begun.getNow(Farewell.UNKNOWN);
    }
    var fresh = new CompletableFuture<Farewell>();
    if (farewell.compareAndSet(null, fresh)) {
      timer.execute(Failures.guarded(() -> fresh.complete(readFarewell())));
    }
    return Farewell.UNKNOWN;
  }

  private synchronized Farewell readFarewell() {
    if (closed || !hosted.isEmpty()) {
      return Farewell.UNKNOWN;
    }
    vacating.values().forEach(CompletableFuture::join);
    var byPeer = new HashMap<String, RollAnswer>();
    if (dataFolder.resolve("peers").toFile().list() instanceof String[] peers) {
      for (String peer : peers) {
        byPeer.put(peer, readAnswer(peer, closedServing.contains(peer)));
      }
    }
    return Farewell.of(process, byPeer);
  }

  private @Nullable Store openIfThere(Path folder) {
    return Files.isDirectory(folder) ? resources.stores().open(folder) : null;
  }

  /** The last placement under which a peer's copy here was in step with the other, or 0. */
  public long inStepAtMillis(Peer peer) {
    return resources.records().get(peer) instanceof CopyRecord record ? record.inStepAtMillis() : 0;
  }

  /** Whether the peer's copy here serves, and is out of touch with that node. */
  public boolean servesWithout(Peer peer, int node) {
    return hosted.get(peer.id()) instanceof HostedCopy copy
        && copy.status() instanceof Status now
        && now.serving()
        && now.others().stream().anyMatch(other -> other.node() == node && other.contact() == null);
  }

  /** Whether the machine with this key may be serving the peer, as far as the copy here knows. */
  public boolean recordsHolder(Peer peer, String holdersKey) {
    return !directory.moves(peer).isSignedOff(holdersKey)
        && (!(hosted.get(peer.id()) instanceof HostedCopy copy) || copy.mayCall(holdersKey));
  }

  /**
   * Whether a copy here may need that node's answer in a roll call, or that node holds a peer which
   * has left this one. From any thread.
   */
  public boolean hasHandoverWith(int node, Directory now) {
    return awaitsWordOf(now.keyOf(node))
        || now.peers().stream()
            .anyMatch(peer -> peer.livesOn(node) && answers.containsKey(HostedCopy.nameOf(peer)));
  }

  /** Whether a copy here may need the answer of the machine with this key. From any thread. */
  public boolean awaitsWordOf(String machinesKey) {
    return hosted.values().stream().anyMatch(copy -> copy.mayCall(machinesKey));
  }

  /** For a peer that has left this node. The asker asks again if the store is still being read. */
  private void answerRollCall(int asker, Text name, byte[] frame) {
    Directory now = directory;
    if (now.peer(name) instanceof Peer peer
        && !peer.livesOn(resources.node())
        && peer.livesOn(asker)
        && answers.get(HostedCopy.nameOf(peer)) instanceof CompletableFuture<RollAnswer> answer
        && answer.isDone()
        && answer.join().replyTo(frame, now.moves(peer).present().stamp(), key.get())
            instanceof byte[] reply) {
      resources.links().send(asker, reply);
      resources.links().flush();
    }
  }

  public @Nullable Copy copy(int peerId) {
    return hosted.get(peerId);
  }

  public Collection<Copy> all() {
    return List.copyOf(hosted.values());
  }

  @Override
  public Reading open(Peer peer, Pin pin) {
    HostedCopy copy = hosted.get(peer.id());
    return copy == null ? NOT_HERE : copy.open(pin);
  }

  @Override
  public List<Peer> skippablePeers() {
    List<HostedCopy> copies = onceSkippable;
    return copies.isEmpty()
        ? List.of()
        : copies.stream().filter(Copy::isSkippable).map(Copy::peer).toList();
  }

  @Override
  public boolean isSkippable(Peer peer) {
    return peer.maySkip(resources.node())
        || (!onceSkippable.isEmpty()
            && hosted.get(peer.id()) instanceof Copy copy
            && copy.isSkippable());
  }

  @Override
  public CompletableFuture<Boolean> confirmLatest(Peer peer) {
    return hosted.get(peer.id()) instanceof Copy copy
        ? copy.confirmLatest()
        : CompletableFuture.completedFuture(false);
  }

  @Override
  public Pin addReader(Peer peer, QueryReader reader) {
    HostedCopy copy = hosted.get(peer.id());
    return copy == null ? new Pin.Latest() : copy.readers().add(reader);
  }

  @Override
  public void removeReader(Peer peer, QueryReader reader) {
    if (hosted.get(peer.id()) instanceof HostedCopy copy) {
      copy.readers().remove(reader);
    }
  }

  @Override
  public void forgetReader(Peer peer, OpenQuery query, long version) {
    if (hosted.get(peer.id()) instanceof HostedCopy copy) {
      copy.readers().forget(query, version);
    }
  }

  @Override
  public LossAges lossesBefore(Peer peer, long version, int originNode) {
    return hosted.get(peer.id()) instanceof HostedCopy copy
        ? copy.lossesBefore(version, originNode)
        : new LossAges(0, 0); // It has just been moved away, with all that it knew.
  }

  @Override
  public void received(int node, byte[] frame) {
    HostedCopy copy;
    try {
      Text name = FrameHeaders.peerOf(frame);
      copy = byName.get(name);
      if (copy == null || !copy.assignment().isOtherCopy(node)) {
        if (!FrameHeaders.isOfRollCall(frame)) {
          resources.meters().framesRejected.increment();
          return;
        }
        if (copy == null) {
          answerRollCall(node, name, frame);
          return;
        }
      }
    } catch (MalformedException _) {
      resources.meters().framesRejected.increment();
      return;
    }
    resources.meters().bytesReceived.increment(frame.length);
    copy.received(node, frame); // Over its quota, it must lose its link and not just this frame.
  }

  @Override
  public void lost(int node) {
    partneredWith(node).forEach(copy -> copy.lost(node));
  }

  @Override
  public void restored(int node) {
    partneredWith(node).forEach(copy -> copy.restored(node));
  }

  @Override
  public void suspected(int node) {
    partneredWith(node).forEach(copy -> copy.suspect(node, true));
  }

  @Override
  public void cleared(int node) {
    partneredWith(node).forEach(copy -> copy.suspect(node, false));
  }

  /**
   * Closes the primaries that have two replicas, each of which has a last word for one of those.
   * Call it just before the links close.
   */
  public synchronized void retirePrimaries() {
    closed = true;
    CompletableFuture.allOf(
            hosted.values().stream()
                .filter(copy -> copy.role() == CopyRole.PRIMARY && copy.peer().hasThreeCopies())
                .map(copy -> copy.soundReplicas().thenCompose(_ -> copy.close(SHUTTING_DOWN)))
                .toArray(CompletableFuture<?>[]::new))
        .completeOnTimeout(null, 1500, TimeUnit.MILLISECONDS)
        .join();
  }

  /** Fails the writes under way, and returns once every store is closed. */
  @Override
  public synchronized void close() {
    closed = true;
    resources.stores().abandonLongAppends();
    host(List.of(), directory);
    vacating.values().forEach(CompletableFuture::join);
    timer.shutdownNow();
    pool.shutdown();
  }

  private void host(List<Peer> peers, Directory source) {
    Int2ObjectMap<HostedCopy> previous = hosted;
    var next = new Int2ObjectLinkedOpenHashMap<HostedCopy>();
    for (Peer peer : peers) {
      HostedCopy kept = previous.get(peer.id());
      next.put(
          peer.id(),
          kept == null ? new HostedCopy(peer, assignment(peer, source), resources) : kept);
    }
    byName = next.values().stream().collect(toMap(copy -> copy.peer().name(), copy -> copy));
    onceSkippable =
        next.values().stream()
            .filter(
                copy ->
                    source.moves(copy.peer()).history().stream()
                        .anyMatch(roster -> roster.keys().size() > 2))
            .toList();
    hosted = next; // First, so that the reply to a new copy's first frame finds it.
    vacating.values().removeIf(CompletableFuture::isDone);
    for (HostedCopy copy : previous.values()) {
      if (!next.containsKey(copy.peer().id())) {
        String reason = closed ? SHUTTING_DOWN : "the copy has left its node";
        vacating.put(folderOf(copy.peer()), copy.close(reason));
      }
    }
    for (Peer peer : peers) {
      HostedCopy copy = next.get(peer.id());
      if (previous.containsKey(peer.id())) {
        copy.assign(peer, assignment(peer, source));
      } else {
        copy.start(folderOf(peer), vacated(peer));
      }
    }
  }

  private CompletableFuture<Void> vacated(Peer peer) {
    return vacating.getOrDefault(folderOf(peer), CompletableFuture.completedFuture(null));
  }

  private Assignment assignment(Peer peer, Directory source) {
    return new Assignment(
        resources.node(),
        peer.othersThan(resources.node()).stream()
            .map(other -> new Assignment.Other(other, source.keyOf(other)))
            .toList(),
        source.moves(peer),
        former -> source.nodeWithKey(former).orElse(resources.node()),
        id -> source.node(id) instanceof NodeAddress listed ? listed.name() : "n" + id);
  }

  private Path folderOf(Peer peer) {
    return folderOf(dataFolder, HostedCopy.nameOf(peer));
  }

  private Stream<HostedCopy> partneredWith(int node) {
    return hosted.values().stream().filter(copy -> copy.assignment().isOtherCopy(node));
  }
}
