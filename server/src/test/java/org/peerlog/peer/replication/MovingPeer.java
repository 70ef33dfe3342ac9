package org.peerlog.peer.replication;

import static org.peerlog.datalog.value.Invariants.check;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HexFormat;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.peerlog.datalog.directory.Moves;
import org.peerlog.peer.membership.SimulatedAuthority;
import org.peerlog.peer.replication.SimulatedStore.Image;

/**
 * One peer, its authority, and the machines of five nodes, each doing what a node does with a
 * directory and a frame. Its driver chooses the order of events. {@link #observe} holds every
 * serving copy to the promises.
 */
final class MovingPeer {
  static final int NODES = 5;

  /**
   * One directory. Each has a new placement.
   *
   * @param keys by node
   * @param returns how often the peer has been admitted again
   */
  record Edition(
      int serial, int primary, int replica, List<String> keys, Moves moves, int returns) {
    boolean holds(Host host) {
      return (host.node == primary || host.node == replica) && lists(host);
    }

    boolean lists(Host host) {
      return keys.get(host.node).equals(host.copy.key);
    }
  }

  private record Letter(Host from, Host to, byte[] frame) {}

  final class Host {
    final int node;
    final SimulatedNode copy;
    Edition edition;
    boolean isRunning = true;
    boolean isDestroyed;
    boolean isCutOff;

    /** It has had its key since this edition, and has not been signed off since. */
    int oldestSerial;

    private boolean closedServing;
    private int returnsSeen;
    private long process;

    private Host(int node, Edition edition) {
      this.node = node;
      this.edition = edition;
      oldestSerial = edition.serial;
      copy =
          new SimulatedNode(
              CopyRole.REPLICA, hosts.size(), Pair.LIMITS, logEntries, random, versionClock);
      copy.key = edition.keys.get(node);
      copy.toOthers = (to, frame) -> post(this, to, frame);
      copy.recordHazard = () -> hazard.run();
      copy.diskHazard = () -> hazard.run();
    }

    void crash() {
      copy.crash();
      isRunning = false;
    }

    void crashOnto(Image disk) {
      copy.replaceDisk(disk);
      isRunning = false;
    }

    /** What a machine that has no copy tells a roll call. */
    RollAnswer answer() {
      return RollAnswer.of(process, copy.store(), closedServing);
    }
  }

  final SimulatedAuthority authority;
  final List<Host> hosts = new ArrayList<>();
  final List<Edition> editions = new ArrayList<>();

  /** Runs around each sync. */
  Runnable hazard = () -> {};

  /** Runs just after a former copy has answered. */
  Consumer<Host> onAnswer = _ -> {};

  /** What the holder of a key that is out makes of its farewell. */
  UnaryOperator<RollAnswer> farewell = answer -> answer;

  /** Whether keys that are out count as having left with their peer. */
  boolean believesFarewells = true;

  List<String> acknowledged = List.of();
  int acknowledgedAfterAMove;

  /** Where the longest history ends that any client has been shown. */
  Position seen = Position.START;

  /** The same, or a later place that is on both disks, and so may be shown at any moment. */
  Position secured = Position.START;

  private final SplittableRandom random;
  private final AtomicLong versionClock = new AtomicLong();
  private final int logEntries;
  private final Witness witness = new Witness();
  private final List<Letter> letters = new ArrayList<>();
  private int keys = NODES;
  private int writes;

  /** The latest edition whose stamp any store has borne. */
  private int stampedSerial;

  MovingPeer(SplittableRandom random, int logEntries) {
    this.random = random;
    this.logEntries = logEntries;
    List<String> firstKeys = IntStream.range(0, NODES).mapToObj(MovingPeer::key).toList();
    authority = new SimulatedAuthority(firstKeys);
    editions.add(new Edition(1, 0, 1, firstKeys, authority.inForce(), 0));
    IntStream.range(0, NODES).forEach(this::addHost);
    hosts.forEach(this::follow);
  }

  private static String key(int number) {
    return "0".repeat(56) + HexFormat.of().toHexDigits(number);
  }

  /** The latest directory's keys, with a new one for this node. */
  List<String> withNewKey(int node) {
    var next = new ArrayList<>(last().keys);
    next.set(node, key(keys++));
    return next;
  }

  List<String> keysThatAreOut(Edition edition) {
    return IntStream.range(0, keys)
        .mapToObj(MovingPeer::key)
        .filter(key -> !edition.keys.contains(key))
        .toList();
  }

  Edition last() {
    return editions.getLast();
  }

  /** The machine that the latest directory lists for this node. */
  Host host(int node) {
    return hosts.stream()
        .filter(host -> host.node == node && last().lists(host))
        .findAny()
        .orElseThrow();
  }

  /** The primary first. */
  List<Host> holders() {
    return Stream.of(last().primary, last().replica).map(this::host).toList();
  }

  boolean isInStep() {
    return holders().stream()
        .allMatch(host -> host.edition.serial == last().serial && host.copy.status().paired());
  }

  /** The placement that the authority has just taken gets a directory, which no node has yet. */
  void publish(int primary, int replica, List<String> nextKeys, boolean isReturn) {
    int returns = last().returns + (isReturn ? 1 : 0);
    var next =
        new Edition(last().serial + 1, primary, replica, nextKeys, authority.inForce(), returns);
    Moves moves = believesFarewells ? next.moves.withRemoved(keysThatAreOut(next)) : next.moves;
    editions.add(new Edition(next.serial, primary, replica, nextKeys, moves, returns));
  }

  /** A new machine with the key that the latest directory gives the node. It is not yet started. */
  Host addHost(int node) {
    hosts.add(new Host(node, last()));
    return hosts.getLast();
  }

  /** The machine installs the latest directory together with the key that this gives its node. */
  void changeKey(Host host) {
    host.copy.key = last().keys.get(host.node);
    host.oldestSerial = last().serial;
    adopt(host, last());
  }

  /**
   * Makes the owner's word true. A machine that is still a member comes back with the directory.
   */
  void switchOthersOff() {
    for (Host host : hosts) {
      if (!last().holds(host)) {
        host.crash();
        host.isDestroyed = !last().lists(host);
        host.edition = last();
        host.oldestSerial = last().serial;
      }
    }
  }

  void adopt(Host host, Edition edition) {
    if (host.isDestroyed || edition.serial <= host.edition.serial) {
      return;
    }
    if (host.copy.status().serving()) {
      host.copy.lastServingKey = host.edition.keys.get(host.node);
    }
    host.edition = edition;
    if (host.isRunning) {
      follow(host);
    }
  }

  private void follow(Host host) {
    Edition edition = host.edition;
    SimulatedNode copy = host.copy;
    if (copy.isUp() && (host.returnsSeen != edition.returns || !edition.holds(host))) {
      boolean wasServing = copy.status().serving();
      copy.event(open -> open.close("the copy has left its node"));
      host.closedServing = wasServing && copy.isUp();
      copy.crash();
      collect(host);
    }
    host.returnsSeen = edition.returns;
    if (!edition.holds(host)) {
      return;
    }
    host.closedServing = false;
    CopyRole role = host.node == edition.primary ? CopyRole.PRIMARY : CopyRole.REPLICA;
    int partner = role == CopyRole.PRIMARY ? edition.replica : edition.primary;
    var next =
        new Assignment(
            host.node,
            List.of(new Assignment.Other(partner, edition.keys.get(partner))),
            edition.moves,
            key -> edition.keys.contains(key) ? edition.keys.indexOf(key) : host.node,
            node -> "n" + node);
    if (copy.isUp()) {
      copy.assume(role, next);
    } else {
      copy.role = role;
      copy.assignment = next;
      copy.start();
    }
    copy.flush();
    collect(host);
  }

  /** The machine is started if need be, and time passes there. */
  void run(Host host) {
    if (host.isDestroyed) {
      return;
    }
    if (!host.isRunning) {
      host.isRunning = true;
      host.closedServing = false;
      host.process++;
      host.copy.lastServingKey = null;
    }
    if (!host.copy.isUp()) {
      follow(host);
    }
    if (!host.edition.lists(host) && !host.isCutOff) {
      sayFarewell(host);
    }
    if (host.copy.owedRestoration && !host.isCutOff) {
      host.copy.owedRestoration = false;
      host.copy.regainPartner();
    }
    host.copy.tick(1 + random.nextInt(3));
    hosts.forEach(this::collect);
  }

  private void sayFarewell(Host host) {
    RollAnswer answer = farewell.apply(host.answer());
    for (Host other : hosts) {
      if (!other.isCutOff && !other.edition.lists(host) && random.nextBoolean()) {
        other.copy.event(copy -> copy.departed(host.copy.key, answer));
        other.copy.flush();
      }
    }
    onAnswer.accept(host);
  }

  void write(Host host) {
    String name = "w" + ++writes;
    var receipt =
        new Receipt() {
          @Override
          public void acknowledged(long version) {
            List<String> history = host.copy.disk().content().subList(0, (int) version);
            check(history.getLast().equals(name), "%s is not version %d", name, version);
            checkHoldsAcknowledged(history);
            acknowledged = history;
            acknowledgedAfterAMove += host.edition.serial > 1 ? 1 : 0;
            observe();
          }

          @Override
          public void failed(RuntimeException reason) {}
        };
    host.copy.event(copy -> copy.write(SimulatedStore.write(name), receipt));
    host.copy.flush();
    collect(host);
  }

  private void collect(Host host) {
    while (!host.copy.inFlight.isEmpty()) {
      post(host, host.copy.partnerNode(), host.copy.inFlight.remove());
    }
  }

  private void post(Host from, int node, byte[] frame) {
    hosts.stream()
        .filter(to -> to.node == node && from.edition.lists(to))
        .forEach(to -> letters.add(new Letter(from, to, frame)));
  }

  /** The oldest frame on any one link. */
  void deliverAny() {
    if (!letters.isEmpty()) {
      Letter any = letters.get(random.nextInt(letters.size()));
      deliver(
          letters.stream()
              .filter(letter -> letter.from == any.from && letter.to == any.to)
              .findFirst()
              .orElseThrow());
    }
  }

  void deliverAll() {
    while (!letters.isEmpty()) {
      deliver(letters.getFirst());
      observe();
    }
  }

  private void deliver(Letter letter) {
    letters.remove(letter);
    Host from = letter.from;
    Host to = letter.to;
    if (from.isCutOff || to.isCutOff || !to.isRunning || !to.edition.lists(from)) {
      if (from.copy.partnerNode() == to.node) {
        from.copy.losePartner();
        from.copy.flush();
        from.copy.owedRestoration = true;
      }
    } else if (to.edition.holds(to)) {
      to.copy.event(copy -> copy.received(from.node, letter.frame));
      to.copy.flush();
      collect(to);
    } else if (to.edition.lists(to)) {
      byte @Nullable [] reply =
          to.answer()
              .remembering(to.copy.reached, to.edition.moves)
              .replyTo(letter.frame, to.edition.moves.present().stamp(), to.copy.key);
      if (reply != null) {
        post(to, from.node, reply);
        onAnswer.accept(to);
      }
    }
  }

  /** Throws if a copy answers from the past, or the stamp's invariant is broken. */
  void observe() {
    for (Host host : hosts) {
      if (host.copy.status().safeVersion() > secured.version()) {
        secured = Position.at(host.copy.status().safeVersion(), host.copy.store());
      }
      if (host.copy.status().stamp() == host.edition.moves.present().stamp()) {
        stampedSerial = Math.max(stampedSerial, host.edition.serial);
      }
    }
    for (Host host : hosts) {
      if (host.copy.status().serving()) {
        List<String> latest = Pair.latestLog(host.copy);
        checkHoldsAcknowledged(latest);
        witness.saw(latest);
        if (latest.size() > seen.version()) {
          seen = Position.at(latest.size(), host.copy.store());
          if (secured.version() <= seen.version()) {
            secured = seen;
          }
        }
        check(
            host.edition.serial >= stampedSerial,
            "node %d serves under placement %d, though a store has the stamp of %d",
            host.node,
            host.edition.serial,
            stampedSerial);
      }
    }
  }

  private void checkHoldsAcknowledged(List<String> history) {
    check(
        Collections.indexOfSubList(history, acknowledged) == 0,
        "%s is served after %s was acknowledged",
        history,
        acknowledged);
  }
}
