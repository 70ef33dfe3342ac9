package org.peerlog.peer.access;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.security.KeyPair;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.IntConsumer;
import org.peerlog.datalog.directory.Directory;
import org.peerlog.datalog.directory.NodeAddress;
import org.peerlog.datalog.directory.Peer;
import org.peerlog.datalog.transport.PerfectLinks;
import org.peerlog.datalog.value.Value;
import org.peerlog.peer.trust.Claims;
import org.peerlog.peer.trust.Endpoint;
import org.peerlog.peer.trust.History;
import org.peerlog.peer.trust.JoinRequest;
import org.peerlog.peer.trust.Keys;
import org.peerlog.peer.trust.Placement;
import org.peerlog.peer.trust.Register;

/** The keyrings of one peer's two copies, joined by a wire that a test can cut. */
public final class TwoCopies implements AutoCloseable {
  public static final Peer ACME = new Peer(0, Value.of("acme"), 0, 1);
  public static final Peer SMELT = new Peer(1, Value.of("smelt"), 1, 0);
  public static final Directory DIRECTORY =
      new Directory(
          1,
          List.of(
              new NodeAddress(0, "n0", "127.0.0.1", 1, "http://n0"),
              new NodeAddress(1, "n1", "127.0.0.1", 2, "http://n1")),
          List.of(ACME, SMELT));

  public final String owner;
  public final String auditor;
  public final String ownerOfSmelt;

  private final Path folder;
  private final Map<Integer, Keyrings> running = new ConcurrentHashMap<>();
  private volatile Directory directory = DIRECTORY;
  private volatile boolean cut;
  private volatile boolean isStalled;
  private final Map<Integer, KeyPair> keys = new ConcurrentHashMap<>();
  private final KeyPair ownersKey = Keys.generate();
  private volatile String history = Placement.NOBODY;
  private volatile long placedAtMillis;
  private volatile long primarySinceMillis;
  private long droppedAtMillis;

  /** The former primary, as the authority has it. */
  volatile String predecessor = Placement.NOBODY;

  /** As an authority of 534a749 does, or one that has no record of the peer. */
  volatile boolean omitsMoves;

  /** As the authority has it. */
  volatile String newcomer = Placement.NOBODY;

  /** The last placement under which the copies' facts were in step. */
  volatile long inStepAtMillis;

  /** A key that the copies' own records have. */
  volatile String recordedHolder = Placement.NOBODY;

  /** The node that the primary's copy of the facts serves without. */
  volatile int absentReplica = -1;

  /** False if an administrator has made up the placement. */
  volatile boolean isOwnersWord = true;

  /** Runs on the sender's thread, before a frame is delivered. It is given the receiver. */
  volatile IntConsumer onSend = _ -> {};

  public TwoCopies(Path folder) throws IOException {
    this.folder = folder;
    owner = grant("acme", "owner", Role.OWNER);
    auditor = grant("acme", "auditor", Role.AUDITOR);
    ownerOfSmelt = grant("smelt", "owner", Role.OWNER);
    restart(0, "data");
    restart(1, "data");
    awaitCurrent(0);
    awaitCurrent(1);
  }

  public Keyrings at(int node) {
    return requireNonNull(running.get(node));
  }

  public void cut(boolean isCut) {
    cut = isCut;
    running.forEach((node, keyrings) -> keyrings.restored(1 - node));
  }

  /** The connection carries nothing, and is dialled again only if it is probed. */
  void stall() {
    isStalled = true;
  }

  void stop(int node) {
    requireNonNull(running.remove(node)).close();
  }

  /** With another name for its data folder, it starts on an empty disk. */
  public void restart(int node, String data) throws IOException {
    Keyrings old = running.remove(node);
    if (old != null) {
      old.close();
    }
    Path home = folder.resolve("n" + node);
    running.put(
        node,
        new Keyrings(
            node, () -> directory, signers(node), new Wire(node), home, home.resolve(data)));
    at(node).start();
  }

  /** Puts acme's replica on another node. Every running node hears of it. */
  public void moveReplicaTo(int node) throws IOException {
    place(ACME.primary(), node, Placement.NOBODY);
  }

  /**
   * The same, with a placement that lists the former replicas. At the same node, the machine is
   * replaced.
   */
  void moveReplicaAndListTheFormer(int node) throws IOException {
    Peer acme = requireNonNull(directory.peer(ACME.name()));
    long now = placedAtMillis + 1;
    var formers = new ArrayList<>(placementOf(acme).history().formerCopies());
    formers.add(new History.FormerCopy(host(acme.replica()), now, /* isOff= */ false));
    placedAtMillis = now;
    if (node == acme.replica()) {
      keys.put(node, Keys.generate());
    }
    var _ = keysOf(node);
    place(acme.primary(), node, new History(0, List.of(), 0, formers, List.of(), 0).text());
  }

  /** Gives acme a new primary, and lists the node that leaves. It may also be dismissed. */
  void movePrimaryAndListTheFormer(int primary, int replica, boolean dismisses) throws IOException {
    Peer acme = requireNonNull(directory.peer(ACME.name()));
    int leaving = acme.primary() == replica ? acme.replica() : acme.primary();
    long now = placedAtMillis + 1;
    var formers = List.of(new History.FormerCopy(host(leaving), now, /* isOff= */ false));
    var signed = new History(now, List.of(host(acme.primary()).key()), 0, formers, List.of(), 0);
    placedAtMillis = now;
    primarySinceMillis = now;
    newcomer = host(primary).key();
    if (dismisses) {
      dismiss(leaving);
    }
    place(primary, replica, signed.text());
  }

  /** The next directory does not list its key. */
  void dismiss(int node) {
    keys.remove(node);
  }

  /** The next directory lists a key that was dismissed. */
  void admitAgain(int node, KeyPair itsKeys) {
    keys.put(node, itsKeys);
  }

  /** Stops a node, and returns what it would say as a dismissed one to the other. */
  byte[] stopWithFarewell(int node, int other) {
    String key = host(other).key();
    eventually(() -> at(node).farewell(key) != null);
    byte[] farewell = requireNonNull(at(node).farewell(key));
    stop(node);
    return farewell;
  }

  void place(int primary, int replica, String history) throws IOException {
    this.history = history;
    list(new Peer(ACME.id(), ACME.name(), primary, replica), SMELT);
  }

  /** Gives acme a new primary, as its owner and the authority would. */
  void movePrimary(int primary, int replica, boolean dropTokens) throws IOException {
    int former = requireNonNull(directory.peer(ACME.name())).primary();
    long now = placedAtMillis + 1;
    placedAtMillis = now;
    primarySinceMillis = now;
    droppedAtMillis = dropTokens ? now : droppedAtMillis;
    List<String> trusted = dropTokens ? List.of() : List.of(host(former).key());
    place(
        primary,
        replica,
        new History(now, trusted, droppedAtMillis, List.of(), List.of(), 0).text());
  }

  /** The same, by an owner of 534a749. */
  void movePrimaryInTheFirstFormat(int primary, int replica) throws IOException {
    int former = requireNonNull(directory.peer(ACME.name())).primary();
    long now = placedAtMillis + 1;
    placedAtMillis = now;
    place(primary, replica, host(former).key());
  }

  /** The next placement is signed just after this time. */
  void setOwnersClock(long millis) {
    placedAtMillis = millis;
  }

  /** The owner signs again for the same two nodes, and vouches that all others are off. */
  void signOff() throws IOException {
    Peer acme = requireNonNull(directory.peer(ACME.name()));
    History last = placementOf(acme).history();
    long now = placedAtMillis + 1;
    placedAtMillis = now;
    var signed =
        new History(
            last.primarySinceMillis(),
            last.formerPrimaries(),
            droppedAtMillis,
            List.of(),
            List.of(),
            now);
    place(acme.primary(), acme.replica(), signed.text());
  }

  /** The owner has signed for that node as the primary in between, but it was never placed. */
  void placeAgainAfterSigningFor(int node) throws IOException {
    Peer acme = requireNonNull(directory.peer(ACME.name()));
    long now = placedAtMillis + 1;
    placedAtMillis = now;
    var signed =
        new History(now, List.of(host(node).key()), droppedAtMillis, List.of(), List.of(), 0);
    place(acme.primary(), acme.replica(), signed.text());
  }

  /** Puts in force what a real owner's folder has signed. */
  void follow(Placement placement, int primary, int replica) throws IOException {
    placedAtMillis = placement.signedAtMillis();
    primarySinceMillis = placement.signedAtMillis();
    place(primary, replica, placement.historyText());
  }

  JoinRequest requestOf(int node) {
    return new JoinRequest(
        Claims.of("n" + node, List.of("acme")),
        new Endpoint("n" + node, 7400, 7401),
        keysOf(node).getPublic());
  }

  void list(Peer... peers) throws IOException {
    Map<Integer, String> listed = new HashMap<>();
    keys.keySet().forEach(node -> listed.put(node, host(node).key()));
    directory =
        new Directory(directory.serial() + 1, directory.nodes(), List.of(peers), listed, Map.of());
    for (Keyrings keyrings : running.values()) {
      keyrings.follow(directory);
    }
  }

  KeyPair keysOf(int node) {
    return keys.computeIfAbsent(node, _ -> Keys.generate());
  }

  /** What {@code peerlog owner token} would send to acme's primary. */
  public String ownersProof(Instant now) {
    return OwnerProof.sign(ownersKey.getPrivate(), placementOf(ACME), now);
  }

  Placement placementOf(Peer peer) {
    return Placement.sign(
        ownersKey,
        peer.name().toString(),
        Instant.ofEpochMilli(placedAtMillis),
        host(peer.primary()),
        host(peer.replica()),
        peer.name().equals(ACME.name()) ? history : Placement.NOBODY);
  }

  private Placement.Host host(int node) {
    return new Placement.Host("http://n" + node, Keys.fingerprint(keysOf(node).getPublic()));
  }

  private Signers signers(int node) {
    return new Signers(
        () -> keysOf(node),
        this::placementOf,
        _ ->
            omitsMoves
                ? Register.Move.NONE
                : new Register.Move(primarySinceMillis, newcomer, predecessor),
        _ -> inStepAtMillis,
        (_, key) -> key.equals(recordedHolder),
        (_, other) -> other == absentReplica,
        _ -> isOwnersWord);
  }

  public void awaitCurrent(int node) {
    eventually(() -> at(node).isCurrent(ACME) && at(node).isCurrent(SMELT));
  }

  public static void eventually(BooleanSupplier condition) {
    Instant limit = Instant.now().plusSeconds(60);
    while (!condition.getAsBoolean()) {
      assertThat(Instant.now()).as("the time by which it should have happened").isBefore(limit);
      LockSupport.parkNanos(2_000_000);
    }
  }

  @Override
  public void close() {
    running.values().forEach(Keyrings::close);
  }

  private String grant(String peer, String name, Role role) throws IOException {
    Token.Minted minted = Token.mint(name, role, null);
    TokenFile.of(folder.resolve("n0"), peer).add(minted.token());
    TokenFile.of(folder.resolve("n1"), peer).add(minted.token());
    return minted.secret();
  }

  private final class Wire implements PerfectLinks {
    private final int from;

    Wire(int from) {
      this.from = from;
    }

    @Override
    public void probe(int node) {
      isStalled = false;
    }

    @Override
    public void send(int node, byte[] frame) {
      onSend.accept(node);
      Keyrings receiver = running.get(node);
      if (!cut && !isStalled && receiver != null) {
        receiver.received(from, frame);
      }
    }
  }
}
