package org.peerlog.peer.copy;

import static org.assertj.core.api.Assertions.assertThat;

import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.io.IOException;
import java.lang.reflect.Proxy;
import java.nio.file.Path;
import java.security.KeyPair;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Base64;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.UnaryOperator;
import java.util.stream.LongStream;
import javax.crypto.spec.SecretKeySpec;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.function.Executable;
import org.peerlog.datalog.directory.CodeKeys;
import org.peerlog.datalog.directory.Directory;
import org.peerlog.datalog.directory.LogPlace;
import org.peerlog.datalog.directory.Moves;
import org.peerlog.datalog.directory.Peer;
import org.peerlog.datalog.directory.Roster;
import org.peerlog.datalog.store.Page;
import org.peerlog.datalog.store.Pin;
import org.peerlog.datalog.store.Reading;
import org.peerlog.datalog.store.Snapshot;
import org.peerlog.datalog.store.Store;
import org.peerlog.datalog.store.StoreSettings;
import org.peerlog.datalog.store.Stores;
import org.peerlog.datalog.store.UnreadableException;
import org.peerlog.datalog.store.Write;
import org.peerlog.datalog.transport.PerfectLinks;
import org.peerlog.datalog.value.Int;
import org.peerlog.datalog.value.Text;
import org.peerlog.datalog.value.Value;
import org.peerlog.peer.membership.SimulatedOwner;
import org.peerlog.peer.replication.ReplicationLimits;
import org.peerlog.peer.store.rocks.RocksStores;
import org.peerlog.peer.store.rocks.database.StoreHealth;
import org.peerlog.peer.trust.KeyWrapping;
import org.peerlog.peer.trust.Keys;

/** Several nodes' copies in one process, with real stores and threads, and links in memory. */
final class Rack implements AutoCloseable {
  static final Write RULES = new Write.Rules(".decl n(value: int).");

  private static final Duration PATIENCE = Duration.ofMinutes(2);

  /** The log keeps only its last append, so a copy that is further behind needs a checkpoint. */
  private static final StoreSettings SETTINGS =
      new StoreSettings(64 << 20, true, Duration.ofDays(1), 1);

  private static final Map<Integer, String> KEYS =
      Map.of(0, "key0", 1, "key1", 2, "key2", 3, "key3");

  /** Nodes that hear no frame and no directory. */
  final Set<Integer> cutOff = ConcurrentHashMap.newKeySet();

  /** For folders that no node has open. */
  final RocksStores stores = new RocksStores(SETTINGS);

  private final Map<Integer, RocksStores> disks = new ConcurrentHashMap<>();
  private final Map<Integer, Copies> running = new ConcurrentHashMap<>();
  private final Map<Integer, MeterRegistry> meters = new ConcurrentHashMap<>();
  private final Map<Text, List<Roster>> histories = new HashMap<>();
  private final Map<Text, SimulatedOwner> owners = new HashMap<>();
  private final Map<String, KeyPair> keyPairs = new ConcurrentHashMap<>();
  private Directory directory;

  /** How many more times a store can't be opened, for lack of file descriptors. */
  final AtomicInteger shortOpenings = new AtomicInteger();

  /** The store that each folder was last opened as when its copy started. */
  final Map<Path, Store> opened = new ConcurrentHashMap<>();

  /** What a copy that starts from now on gets in place of its store. */
  volatile UnaryOperator<Store> standIn = store -> store;

  Rack(Peer... peers) {
    directory = new Directory(0, List.of(), List.of());
    place(peers);
  }

  Rack(Directory signed) {
    directory = signed;
  }

  static Write add(long from, long to) {
    List<Value[]> rows =
        LongStream.range(from, to).mapToObj(n -> new Value[] {Value.of(n)}).toList();
    return new Write.Facts(Map.of(), Map.of("n", rows), OptionalLong.empty());
  }

  static List<Long> facts(Copy copy, Pin pin) {
    if (!(copy.open(pin) instanceof Reading.Ready(Snapshot snapshot))) {
      throw new UnreadableException(copy.status().toString(), null);
    }
    var facts = new ArrayList<Long>();
    Page page = snapshot.read(snapshot.program().indexes().getFirst(), Value.NONE);
    while (true) {
      for (int row = 0; row < page.rows(); row++) {
        facts.add(((Int) page.cells()[row]).value());
      }
      if (page.rest() == null) {
        return facts.stream().sorted().toList();
      }
      page = page.rest().get();
    }
  }

  /** A {@link #standIn} that does something before each append of entries. */
  static Store beforeAppends(Executable action, Store store) {
    return before("append", action, store);
  }

  static Store before(String call, Executable action, Store store) {
    return (Store)
        Proxy.newProxyInstance(
            Store.class.getClassLoader(),
            new Class<?>[] {Store.class},
            (self, method, arguments) -> {
              if (method.getName().equals(call)) {
                action.execute();
              }
              return method.getName().equals("equals")
                  ? System.identityHashCode(self) == System.identityHashCode(arguments[0])
                  : method.invoke(store, arguments);
            });
  }

  static void await(BooleanSupplier condition) {
    long deadline = System.nanoTime() + PATIENCE.toNanos();
    while (!condition.getAsBoolean()) {
      assertThat(deadline - System.nanoTime()).as("time left to wait").isPositive();
      LockSupport.parkNanos(Duration.ofMillis(2).toNanos());
    }
  }

  void start(int node, Path data) {
    start(node, data, ReplicationLimits.DEFAULTS);
  }

  void start(int node, Path data, ReplicationLimits limits) {
    meters.put(node, new SimpleMeterRegistry());
    var own = new RocksStores(SETTINGS);
    disks.put(node, own);
    var secret = new SecretKeySpec(new byte[] {(byte) node}, "HmacSHA256");
    Path home = data.resolveSibling("home" + node);
    String key = directory.keyOf(node);
    var self =
        new Copies.Identity(
            node,
            () -> secret,
            keys -> KeyWrapping.unwrap(keysOf(key).getPrivate(), keys),
            () -> key,
            home);
    var copies =
        new Copies(self, data, new ShortOfFiles(own), new Wire(node), meters(node), limits);
    running.put(node, copies);
    copies.follow(directory);
    running.values().forEach(other -> other.restored(node));
  }

  void stop(int node) {
    Objects.requireNonNull(running.remove(node)).close();
    Objects.requireNonNull(disks.remove(node)).close();
    running.values().forEach(other -> other.lost(node));
  }

  /** Each peer that is new or on other nodes gets a new placement, which lists no former copy. */
  void place(Peer... peers) {
    var moves = new HashMap<Integer, Moves>();
    for (Peer peer : peers) {
      moves.put(
          peer.id(),
          peer.equals(directory.peer(peer.id())) ? directory.moves(peer) : sign(peer, false, null));
    }
    publish(List.of(peers), moves);
  }

  /** With the owner's word that every other copy is off, and perhaps where to go on from. */
  void signOff(Peer peer, @Nullable LogPlace goOnFrom) {
    publish(List.of(peer), Map.of(peer.id(), sign(peer, true, goOnFrom)));
  }

  /** Signs what the primary's status asks for. */
  void goOn(Peer peer) {
    signOff(peer, placeAskedFor(copy(peer.primary(), peer)));
    awaitPaired();
  }

  /** A removed peer comes back, without a node that was removed with it. */
  void readmit(Peer peer, int removedNode) {
    Moves moves = sign(peer, false, null).withRemoved(List.of("key" + removedNode));
    publish(List.of(peer), Map.of(peer.id(), moves));
  }

  /** Its next placement is from a new folder. */
  void changeOwner(Peer peer) {
    owners.remove(peer.name());
  }

  /** As an authority does that is restored without the latest directory. */
  void loseLastPlacement(Peer peer) {
    Objects.requireNonNull(histories.get(peer.name())).removeLast();
  }

  private Moves sign(Peer peer, boolean isOff, @Nullable LogPlace goOnFrom) {
    long now = directory.serial() + 1;
    List<Roster> history = histories.computeIfAbsent(peer.name(), _ -> new ArrayList<>());
    List<String> keys = peer.nodes().stream().map(node -> "key" + node).toList();
    history.add(new Roster(now, now, keys, isOff, goOnFrom));
    CodeKeys handed = owners.computeIfAbsent(peer.name(), _ -> newOwner()).sign(keys, now, null);
    return new Moves(now, isOff ? now : 0, List.of(), handed).withHistory(history);
  }

  private SimulatedOwner newOwner() {
    KeyPair owner = Keys.generate();
    return new SimulatedOwner(
        Base64.getEncoder().encodeToString(owner.getPublic().getEncoded()),
        (node, name) -> KeyWrapping.wrap(owner.getPrivate(), keysOf(node).getPublic(), name));
  }

  private KeyPair keysOf(String node) {
    return keyPairs.computeIfAbsent(node, _ -> Keys.generate());
  }

  /** The place in the command that a copy's status prints, once it does. */
  static LogPlace placeAskedFor(Copy copy) {
    await(() -> copy.status().reason().contains("--go-on-from"));
    return LogPlace.parse(copy.status().reason().replaceAll(".*--go-on-from (\\S+)`", "$1"));
  }

  private void publish(List<Peer> peers, Map<Integer, Moves> moves) {
    publish(new Directory(directory.serial() + 1, List.of(), peers, KEYS, moves));
  }

  void publish(Directory next) {
    directory = next;
    running.keySet().stream().filter(node -> !cutOff.contains(node)).forEach(this::reconnect);
  }

  void reconnect(int node) {
    cutOff.remove(node);
    node(node).follow(directory);
  }

  void awaitPaired() {
    await(
        () ->
            directory.peers().stream()
                .allMatch(
                    peer -> isPaired(peer.primary(), peer) && isPaired(peer.replica(), peer)));
  }

  private boolean isPaired(int node, Peer peer) {
    return copy(node, peer).peer().equals(peer) && copy(node, peer).status().paired();
  }

  Copies node(int node) {
    return Objects.requireNonNull(running.get(node));
  }

  Copy copy(int node, Peer peer) {
    return Objects.requireNonNull(node(node).copy(peer.id()));
  }

  MeterRegistry meters(int node) {
    return Objects.requireNonNull(meters.get(node));
  }

  @Override
  public void close() {
    List.copyOf(running.keySet()).forEach(this::stop);
    stores.close();
  }

  private final class ShortOfFiles implements Stores {
    private final Stores real;

    ShortOfFiles(Stores real) {
      this.real = real;
    }

    @Override
    public Store open(Path folder) {
      return real.open(folder);
    }

    @Override
    public Store openAgain(Path folder) {
      if (shortOpenings.getAndUpdate(left -> Math.max(0, left - 1)) > 0) {
        throw new StoreHealth(folder).stop(new IOException("LOCK: Too many open files"));
      }
      Store store = real.openAgain(folder);
      opened.put(folder, store);
      return standIn.apply(store);
    }

    @Override
    public boolean salvage(Path folder, long version) {
      return real.salvage(folder, version);
    }

    @Override
    public void setAside(Path folder, long version) {
      real.setAside(folder, version);
    }

    @Override
    public void close() {
      real.close();
    }
  }

  private final class Wire implements PerfectLinks {
    private final int self;

    Wire(int self) {
      this.self = self;
    }

    @Override
    public void send(int node, byte[] frame) {
      Copies to = running.get(node);
      if (to != null && !cutOff.contains(node) && !cutOff.contains(self)) {
        to.received(self, frame);
      }
    }
  }
}
