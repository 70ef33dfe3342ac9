package org.peerlog.peer.trust;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.toMap;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.peerlog.datalog.directory.Directory;
import org.peerlog.datalog.directory.Moves;
import org.peerlog.datalog.directory.NodeAddress;
import org.peerlog.datalog.directory.Peer;
import org.peerlog.datalog.value.Text;

/**
 * What the authority signs: the directory, each node's key, each peer's {@link Placement}, and the
 * next unused numbers. Immutable.
 *
 * <p>Invariant: a number is never given out twice, so a late frame from a removed node or peer
 * cannot be taken for a newcomer's.
 */
public record Register(
    long serial,
    int nextNode,
    int nextPeer,
    List<Node> nodes,
    List<Peer> peers,
    Map<String, Placement> placements,
    Map<String, Move> moves,
    List<Dismissal> dismissals,
    List<Removal> removals,
    PastPlacements past) {
  public static final Register EMPTY =
      new Register(
          0,
          0,
          0,
          List.of(),
          List.of(),
          Map.of(),
          Map.of(),
          List.of(),
          List.of(),
          PastPlacements.NONE);

  /** The name of a message has sixteen bits for the node that sent it. */
  private static final int MOST_NODES = 1 << 16;

  /** Every node keeps an array with a place for each number. */
  private static final int MOST_PEERS = 1 << 20;

  private static final int MOST_DISMISSALS = 2048;

  private static final int MOST_REMOVALS = 128;

  private static final String ADDED_PEERS = "added-peers";
  private static final String HEADING = "peerlog-directory 4";

  /**
   * Format 3 has no {@link PastPlacements}. Format 2 also has no {@link Move}, {@link History} or
   * {@link Dismissal}.
   */
  private static final List<String> READABLE_HEADINGS =
      List.of(HEADING, "peerlog-directory 3", "peerlog-directory 2");

  /**
   * @param key the fingerprint of the one key that may speak as this node
   * @param addedPeers those of its peers that its latest certificate names and an earlier one does
   *     not. The authority is offline, and can't see which of the two the node has installed.
   */
  public record Node(NodeAddress address, String key, List<String> addedPeers) {
    public Node {
      addedPeers = List.copyOf(addedPeers);
    }

    public Placement.Host host() {
      return new Placement.Host(address.url(), key);
    }
  }

  /**
   * What the authority knows of a peer's latest moves. Unlike the owner, it knows which placements
   * were in force.
   *
   * @param primarySinceMillis the time of the placement that made the present primary one, or 0
   * @param newcomer the key of the node that has not been seen to have the peer's facts and tokens
   *     since it came, or {@link Placement#NOBODY}
   * @param formerPrimary the key of the primary that was in force before the present one, or {@link
   *     Placement#NOBODY} if that is not known
   * @param neverHeld the keys that the placement lists as former copies, though no placement that
   *     named them was in force
   */
  public record Move(
      long primarySinceMillis, String newcomer, String formerPrimary, List<String> neverHeld) {
    public static final Move NONE = new Move(0, Placement.NOBODY, Placement.NOBODY);

    public Move {
      neverHeld = List.copyOf(neverHeld);
    }

    public Move(long primarySinceMillis, String newcomer, String formerPrimary) {
      this(primarySinceMillis, newcomer, formerPrimary, List.of());
    }

    public Move withPrimarySince(long millis) {
      return new Move(millis, newcomer, formerPrimary, neverHeld);
    }

    public Move withNewcomer(String key) {
      return new Move(primarySinceMillis, key, formerPrimary, neverHeld);
    }

    public Move withNeverHeld(List<String> keys) {
      return new Move(primarySinceMillis, newcomer, formerPrimary, keys);
    }
  }

  public Register {
    nodes = List.copyOf(nodes);
    peers = List.copyOf(peers);
    placements = Map.copyOf(placements);
    moves = Map.copyOf(moves);
    dismissals = List.copyOf(dismissals);
    removals = List.copyOf(removals);
    checkRange("node", nodes.stream().map(node -> node.address().id()), nextNode, MOST_NODES);
    checkRange("peer", peers.stream().map(Peer::id), nextPeer, MOST_PEERS);
  }

  private static void checkRange(String kind, Stream<Integer> numbers, int next, int most) {
    if (next < 0 || next > most || numbers.anyMatch(number -> number < 0 || number >= most)) {
      throw new TrustException(
          "a directory's numbers for a %s go only from 0 to %d".formatted(kind, most - 1));
    }
  }

  public Optional<Node> node(String name) {
    return nodes.stream().filter(node -> node.address().name().equals(name)).findAny();
  }

  public Optional<Peer> peer(String name) {
    var text = new Text(name.getBytes(UTF_8));
    return peers.stream().filter(peer -> peer.name().equals(text)).findAny();
  }

  public Optional<Node> node(Placement.Host host) {
    return nodes.stream().filter(node -> node.host().equals(host)).findAny();
  }

  /** Of a peer that is listed. Its signature has not been checked. */
  public Placement placement(String peer) {
    return requireNonNull(placements.get(peer), peer);
  }

  public Move move(String peer) {
    return moves.getOrDefault(peer, Move.NONE);
  }

  /** Where a listed peer has really been. */
  public Moves movesOf(String peer) {
    Move move = move(peer);
    return placement(peer)
        .moves()
        .without(move.neverHeld)
        .withListed(this::listsKey)
        .withHistory(past.upTo(placement(peer)))
        .withRemoved(
            removals.stream()
                .filter(removal -> removal.last().peer().equals(peer))
                .flatMap(
                    removal ->
                        Stream.concat(removal.keys().stream(), removal.formerKeys().stream()))
                .filter(key -> !listsKey(key))
                .toList());
  }

  /**
   * Forgets the removal of a peer that has come back, if one of its two keys is out for any other
   * reason than that removal. See {@link Moves#removedKeys}.
   *
   * @param before the directory that this one follows
   */
  public Register withoutOutdatedRemovals(Register before) {
    List<Removal> current =
        removals.stream()
            .filter(removal -> !isOutdated(removal, before))
            .map(removal -> withFormersThatAreOut(removal, before))
            .toList();
    return new Register(
        serial, nextNode, nextPeer, nodes, peers, placements, moves, dismissals, current, past);
  }

  /**
   * Adds the placements that this directory replaces to their peers' histories. A removal keeps a
   * peer's history, and its return is one more placement.
   *
   * @param before the directory that this one follows
   */
  public Register withHistoryAfter(Register before) {
    PastPlacements next = before.past.advanced(before.lastPlacements(), lastPlacements());
    return new Register(
        serial, nextNode, nextPeer, nodes, peers, placements, moves, dismissals, removals, next);
  }

  private Map<String, Placement> lastPlacements() {
    var last = new HashMap<>(placements);
    removals.forEach(removal -> last.putIfAbsent(removal.last().peer(), removal.last()));
    return last;
  }

  /** A key that is listed again may next leave because it was stolen. */
  private Removal withFormersThatAreOut(Removal removal, Register before) {
    String name = removal.last().peer();
    Stream<String> keys =
        before.peer(name).isPresent() && peer(name).isEmpty()
            ? removal.last().history().formerCopies().stream()
                .map(copy -> copy.host().key())
                .filter(key -> before.listsKey(key) && !removal.keys().contains(key))
            : removal.formerKeys().stream();
    return removal.withFormerKeys(keys.filter(key -> !listsKey(key)).distinct().toList());
  }

  private boolean isOutdated(Removal removal, Register before) {
    String name = removal.last().peer();
    Predicate<String> leftWithIt =
        before.peer(name).isPresent()
            ? key -> !before.listsKey(key)
            : key -> before.dismissal(key).filter(out -> out.keptPeer().equals(name)).isPresent();
    return peer(name).isPresent()
        && !removal.keys().stream().allMatch(leftWithIt.or(this::listsKey));
  }

  public Register withMove(String peer, Move move) {
    var changed = new HashMap<>(moves);
    changed.compute(peer, (_, _) -> move.equals(Move.NONE) ? null : move);
    return new Register(
        serial, nextNode, nextPeer, nodes, peers, placements, changed, dismissals, removals, past);
  }

  /** It differs between two directories that have other placements, and is never 0. */
  public long placementsDigest() {
    return placements.values().stream().mapToLong(Placement::signedAtMillis).sum() << 1 | 1;
  }

  public boolean listsKey(String key) {
    return nodes.stream().anyMatch(node -> node.key.equals(key));
  }

  public Optional<Dismissal> dismissal(String key) {
    return dismissals.stream().filter(dismissal -> dismissal.key().equals(key)).findAny();
  }

  /** Adds these, and forgets the oldest, those that these replace, and those of listed keys. */
  public Register withDismissals(List<Dismissal> added) {
    List<String> renewed = added.stream().map(Dismissal::key).toList();
    List<Dismissal> all =
        Stream.concat(
                dismissals.stream().filter(earlier -> !renewed.contains(earlier.key())),
                added.stream())
            .filter(dismissal -> !listsKey(dismissal.key()))
            .toList();
    List<Dismissal> latest = all.subList(Math.max(0, all.size() - MOST_DISMISSALS), all.size());
    return new Register(
        serial, nextNode, nextPeer, nodes, peers, placements, moves, latest, removals, past);
  }

  public List<String> peersOn(int node) {
    return peers.stream().filter(p -> p.livesOn(node)).map(p -> p.name().toString()).toList();
  }

  /** Adds the node, or changes the address and key of the one with that name. */
  public Register withNode(String name, Endpoint at, String key) {
    int id = node(name).map(known -> known.address().id()).orElse(nextNode);
    List<String> added = node(name).map(Node::addedPeers).orElse(List.of());
    var node = new Node(new NodeAddress(id, name, at.host(), at.linkPort(), at.url()), key, added);
    List<Node> changed =
        id == nextNode
            ? Stream.concat(nodes.stream(), Stream.of(node)).toList()
            : nodes.stream().map(old -> old.address().id() == id ? node : old).toList();
    return new Register(
        serial,
        Math.max(nextNode, id + 1),
        nextPeer,
        changed,
        peers,
        placements,
        moves,
        dismissals,
        removals,
        past);
  }

  /** See {@link Node#addedPeers}. */
  public Register withAddedPeers(Function<Node, List<String>> added) {
    List<Node> changed =
        nodes.stream().map(node -> new Node(node.address, node.key, added.apply(node))).toList();
    return new Register(
        serial, nextNode, nextPeer, changed, peers, placements, moves, dismissals, removals, past);
  }

  /** Adds the peer, or changes the nodes of the one with that name. The primary comes first. */
  public Register withPeer(Placement placement, int... onNodes) {
    String name = placement.peer();
    int id = peer(name).map(Peer::id).orElse(nextPeer);
    var peer = Peer.on(id, new Text(name.getBytes(UTF_8)), IntStream.of(onNodes).boxed().toList());
    List<Peer> changed =
        id == nextPeer
            ? Stream.concat(peers.stream(), Stream.of(peer)).toList()
            : peers.stream().map(old -> old.id() == id ? peer : old).toList();
    var signed = new HashMap<>(placements);
    signed.put(name, placement);
    return new Register(
        serial,
        nextNode,
        Math.max(nextPeer, id + 1),
        nodes,
        changed,
        signed,
        moves,
        dismissals,
        removals,
        past);
  }

  public Register without(Node node) {
    List<Node> rest = nodes.stream().filter(other -> !other.equals(node)).toList();
    return new Register(
        serial, nextNode, nextPeer, rest, peers, placements, moves, dismissals, removals, past);
  }

  public Register without(Peer peer) {
    List<Peer> rest = peers.stream().filter(other -> !other.equals(peer)).toList();
    var signed = new HashMap<>(placements);
    signed.remove(peer.name().toString());
    String name = peer.name().toString();
    var all = new ArrayList<>(removals);
    all.removeIf(earlier -> earlier.last().peer().equals(name));
    Move move = move(name);
    all.add(new Removal(placement(name), move.neverHeld, move.newcomer, List.of()));
    List<Removal> latest = all.subList(Math.max(0, all.size() - MOST_REMOVALS), all.size());
    return new Register(
            serial, nextNode, nextPeer, nodes, rest, signed, moves, dismissals, latest, past)
        .withMove(name, Move.NONE);
  }

  /**
   * Holds the authority to the invariant. A running node finds copies, tokens' rights and cached
   * answers by number, so a number that passed to another name would take them along.
   *
   * @throws TrustException if a number that the earlier one had given out is not its holder's here
   */
  public void checkFollows(Register earlier) {
    checkNumbers("node", nodeNames(), nextNode, earlier.nodeNames(), earlier.nextNode);
    checkNumbers("peer", peerNames(), nextPeer, earlier.peerNames(), earlier.nextPeer);
  }

  private static void checkNumbers(
      String kind,
      Map<Integer, String> names,
      int next,
      Map<Integer, String> before,
      int nextBefore) {
    int unused = before.keySet().stream().mapToInt(id -> id + 1).reduce(nextBefore, Math::max);
    names.forEach(
        (id, name) -> {
          if (id < unused && !name.equals(before.get(id))) {
            throw new TrustException(
                "the directory gives %s the number of another %s".formatted(name, kind));
          }
        });
    if (next < unused) {
      throw new TrustException("the directory lowers the next number for a " + kind);
    }
  }

  private Map<Integer, String> nodeNames() {
    return nodes.stream().map(Node::address).collect(toMap(NodeAddress::id, NodeAddress::name));
  }

  private Map<Integer, String> peerNames() {
    return peers.stream().collect(toMap(Peer::id, peer -> peer.name().toString()));
  }

  Register withNextSerial() {
    return new Register(
        serial + 1,
        nextNode,
        nextPeer,
        nodes,
        peers,
        placements,
        moves,
        dismissals,
        removals,
        past);
  }

  Directory directory() {
    var signed = new HashMap<Integer, Moves>();
    peers.forEach(peer -> signed.put(peer.id(), movesOf(peer.name().toString())));
    return new Directory(
            serial,
            nodes.stream().map(Node::address).toList(),
            peers,
            nodes.stream().collect(toMap(node -> node.address().id(), Node::key)),
            signed)
        .withAdmitted(nextPeer);
  }

  /** One line for each node and peer, so that members can read and compare directories. */
  String text() {
    var text = new StringBuilder(HEADING + "\n");
    text.append("serial " + serial + "\nnext " + nextNode + " " + nextPeer + "\n");
    for (Node node : nodes) {
      NodeAddress at = node.address();
      text.append("node " + at.id() + " " + at.name() + " " + at.host() + " " + at.linkPort());
      text.append(" " + at.url() + " " + node.key() + "\n");
      if (!node.addedPeers.isEmpty()) {
        text.append(ADDED_PEERS + " " + at.id() + " " + String.join(",", node.addedPeers) + "\n");
      }
    }
    for (Peer peer : peers) {
      text.append("peer " + peer.id() + " " + peer.name());
      text.append(" " + peer.primary() + " " + peer.replica());
      if (peer.hasThreeCopies()) {
        text.append("," + peer.secondReplica());
      }
      Placement signed = placement(peer.name().toString());
      text.append(" " + signed.ownerKey() + " " + signed.signedAtMillis());
      text.append(" " + signed.historyText() + " " + signed.signature());
      Move move = move(peer.name().toString());
      if (!move.equals(Move.NONE)) {
        text.append(" " + move.primarySinceMillis + " " + move.newcomer + " " + move.formerPrimary);
        move.neverHeld.forEach(key -> text.append(" " + key));
      }
      text.append("\n");
    }
    dismissals.forEach(dismissal -> text.append(dismissal.line()));
    removals.forEach(removal -> text.append(removal.line()));
    return text.append(past.text()).toString();
  }

  /**
   * Only for text whose signature has been checked. Even the authority may not list a number or a
   * name twice, or it could hide a node of its own behind one that an owner has signed for.
   */
  static Register parse(String text) {
    if (READABLE_HEADINGS.stream().noneMatch(heading -> text.startsWith(heading + "\n"))) {
      throw new TrustException(
          "the directory is not in the format \"" + HEADING + "\", which this Peerlog reads");
    }
    List<String[]> lines =
        text.lines()
            .filter(line -> !AuthorityChain.isLine(line))
            .map(line -> line.split(" ", -1))
            .toList();
    var nodes = new LinkedHashMap<Integer, Node>();
    var peers = new LinkedHashMap<Integer, Peer>();
    var placements = new HashMap<String, Placement>();
    var moves = new HashMap<String, Move>();
    var dismissals = new ArrayList<Dismissal>();
    var removals = new ArrayList<Removal>();
    var earlier = new ArrayList<String[]>();
    for (String[] words : lines.subList(3, lines.size())) {
      if (words[0].equals(PastPlacements.WORD)) {
        earlier.add(words);
        continue;
      }
      if (words[0].equals(Removal.WORD)) {
        removals.add(Removal.parse(words));
        continue;
      }
      if (words[0].equals(Dismissal.WORD)) {
        dismissals.add(Dismissal.parse(words));
        continue;
      }
      int id = Integer.parseInt(words[1]);
      if (words[0].equals(ADDED_PEERS)) {
        List<String> added = List.of(words[2].split(",", -1));
        nodes.computeIfPresent(id, (_, node) -> new Node(node.address, node.key, added));
        continue;
      }
      String name = words[2];
      Claims.checkName("node or peer", name);
      if (words[0].equals("node")) {
        var at = new NodeAddress(id, name, words[3], Integer.parseInt(words[4]), words[5]);
        putOnce(nodes, id, new Node(at, words[6], List.of()));
      } else {
        List<Integer> ids =
            Stream.of((words[3] + "," + words[4]).split(",", 3)).map(Integer::valueOf).toList();
        List<Placement.Host> hosts =
            ids.stream()
                .flatMap(each -> Stream.ofNullable(nodes.get(each)))
                .map(Node::host)
                .toList();
        if (hosts.size() < ids.size()) {
          throw new TrustException("the directory puts " + name + " on a node that it lacks");
        }
        var peerName = new Text(name.getBytes(UTF_8));
        putOnce(peers, id, Peer.on(id, peerName, ids));
        long signedAt = Long.parseLong(words[6]);
        putOnce(
            placements,
            name,
            new Placement(
                name,
                words[5],
                signedAt,
                hosts.get(0),
                hosts.get(1),
                hosts.size() > 2 ? hosts.get(2) : null,
                words[7],
                words[8]));
        if (words.length > 9) {
          String formerPrimary = words.length > 11 ? words[11] : Placement.NOBODY;
          // Format 3 has a time before these keys.
          List<String> neverHeld =
              Stream.of(words).skip(12).filter(word -> !word.matches("\\d{1,19}")).toList();
          moves.put(name, new Move(Long.parseLong(words[9]), words[10], formerPrimary, neverHeld));
        }
      }
    }
    String[] next = lines.get(2);
    return new Register(
        Long.parseLong(lines.get(1)[1]),
        Integer.parseInt(next[1]),
        Integer.parseInt(next[2]),
        List.copyOf(nodes.values()),
        List.copyOf(peers.values()),
        placements,
        moves,
        dismissals,
        removals,
        PastPlacements.parse(earlier));
  }

  private static <K, V> void putOnce(Map<K, V> map, K key, V value) {
    if (map.put(key, value) != null) {
      throw new TrustException("the directory lists " + key + " twice");
    }
  }
}
