package org.peerlog.datalog.directory;

import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.objects.Object2ObjectOpenHashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.peerlog.datalog.value.ByteWriter;
import org.peerlog.datalog.value.Row;
import org.peerlog.datalog.value.Value;

/** The membership at one moment. Immutable: a change is a new directory with a higher serial. */
public final class Directory {
  /** How far the numbers of a newer directory's nodes may be ahead of this one's. */
  private static final int UNHEARD_OF_NODES = 1024;

  private final long serial;
  private final int admitted;
  private final int lastNode;
  private final long offCopiesDigest;
  private final List<NodeAddress> nodes;
  private final List<Peer> peers;
  private final Map<Integer, String> keys;
  private final Map<Integer, Moves> moves;
  private final Set<String> unknownOwners;
  private final Int2ObjectMap<NodeAddress> nodesById = new Int2ObjectOpenHashMap<>();
  private final @Nullable Peer[] peersById;
  private final Map<Row, Peer> peersByName = new Object2ObjectOpenHashMap<>();

  /** The names in order of their ids. A walk needs one for each row, so they lie together. */
  private final byte[] encodedNames;

  private final int[] nameStarts;

  /** With no keys, and no peer that has ever moved. */
  public Directory(long serial, List<NodeAddress> nodes, List<Peer> peers) {
    this(serial, nodes, peers, Map.of(), Map.of());
  }

  /**
   * @param keys fingerprints, by node
   * @param moves by peer
   */
  public Directory(
      long serial,
      List<NodeAddress> nodes,
      List<Peer> peers,
      Map<Integer, String> keys,
      Map<Integer, Moves> moves) {
    this(serial, 0, nodes, peers, keys, moves, Set.of());
  }

  private Directory(
      long serial,
      int admitted,
      List<NodeAddress> nodes,
      List<Peer> peers,
      Map<Integer, String> keys,
      Map<Integer, Moves> moves,
      Set<String> unknownOwners) {
    this.unknownOwners = Set.copyOf(unknownOwners);
    this.keys = Map.copyOf(keys);
    this.moves = Map.copyOf(moves);
    this.offCopiesDigest =
        moves.entrySet().stream().mapToLong(each -> digest(each.getKey(), each.getValue())).sum();
    this.serial = serial;
    this.lastNode = nodes.stream().mapToInt(NodeAddress::id).max().orElse(-1);
    this.nodes = List.copyOf(nodes);
    this.peers = List.copyOf(peers);
    nodes.forEach(node -> nodesById.put(node.id(), node));
    peersById = new Peer[peers.stream().mapToInt(Peer::id).max().orElse(-1) + 1];
    this.admitted = Math.max(admitted, peersById.length);
    for (Peer peer : peers) {
      peersById[peer.id()] = peer;
      peersByName.put(Row.of(peer.name()), peer);
    }
    var names = new ByteWriter(0);
    nameStarts = new int[peersById.length + 1];
    for (int id = 0; id < peersById.length; id++) {
      if (peersById[id] instanceof Peer peer) {
        names.putValue(peer.name());
      }
      nameStarts[id + 1] = names.size();
    }
    encodedNames = names.toArray();
  }

  /** The same, as a node uses it that may no longer serve some of the peers. */
  public Directory without(Predicate<Peer> unwanted) {
    return new Directory(
        serial,
        admitted,
        nodes,
        peers.stream().filter(unwanted.negate()).toList(),
        keys,
        moves,
        unknownOwners);
  }

  /** The same, as a node uses it that knows the peers with these names by other owners' keys. */
  public Directory withUnknownOwners(Set<String> names) {
    return names.equals(unknownOwners)
        ? this
        : new Directory(serial, admitted, nodes, peers, keys, moves, names);
  }

  /** Those of its peers that were among the first so many, as if no more had ever been admitted. */
  public Directory withAdmitted(int count) {
    List<Peer> first = peers.stream().filter(peer -> peer.id() < count).toList();
    return new Directory(serial, count, nodes, first, keys, moves, unknownOwners);
  }

  /** How many peers have ever been admitted. It does not fall when one leaves. */
  public int admitted() {
    return admitted;
  }

  public boolean hasUnknownOwner(Peer peer) {
    return !unknownOwners.isEmpty() && unknownOwners.contains(peer.name().toString());
  }

  public long serial() {
    return serial;
  }

  public List<NodeAddress> nodes() {
    return nodes;
  }

  public List<Peer> peers() {
    return peers;
  }

  public @Nullable NodeAddress node(int id) {
    return nodesById.get(id);
  }

  /** Whether all that the older one says of who is where still holds. Members may have joined. */
  public boolean keepsPlacesOf(Directory older) {
    return offCopiesDigest == older.offCopiesDigest
        && older.peers.stream().allMatch(each -> each.equals(peer(each.id())));
  }

  /** Whether a node has this number, or could have it in a newer directory. */
  public boolean mayHaveJoined(int node) {
    return node <= lastNode + UNHEARD_OF_NODES;
  }

  /**
   * The fingerprint of a node's key, or "" if it has none here. A machine that replaces another
   * keeps the node's number, so only this tells the two apart.
   */
  public String keyOf(int node) {
    return keys.getOrDefault(node, "");
  }

  /**
   * The latest nodes that the peer has left, as its owner signed. A node has checked that signature
   * only for the peers that it holds.
   */
  public List<FormerCopy> formerCopies(Peer peer) {
    return moves(peer).formerCopies();
  }

  public Moves moves(Peer peer) {
    return moves.getOrDefault(peer.id(), Moves.NONE);
  }

  /** The number of the node that has this key now, if any has. */
  public OptionalInt nodeWithKey(String key) {
    return keys.keySet().stream().mapToInt(id -> id).filter(id -> keyOf(id).equals(key)).findAny();
  }

  /** Whether the owner has signed that the copy on the node with this key is off. */
  public boolean isFormerCopyOff(Peer peer, String key) {
    return formerCopies(peer).stream().anyMatch(copy -> copy.isOff() && copy.key().equals(key));
  }

  /**
   * Differs between two directories that disagree on which former copies are off, and is 0 if none
   * is. Such a copy has not confirmed that it stopped, so a node that has not heard may still use
   * it.
   */
  public long offCopiesDigest() {
    return offCopiesDigest;
  }

  private static long digest(int peer, Moves moves) {
    return HashCommon.mix(moves.signedOffAtMillis() * (2L * peer + 1))
        + moves.formerCopies().stream()
            .filter(FormerCopy::isOff)
            .mapToLong(copy -> HashCommon.mix((peer + 1L) << Integer.SIZE ^ copy.key().hashCode()))
            .sum();
  }

  public @Nullable Peer peer(int id) {
    return id >= 0 && id < peersById.length ? peersById[id] : null;
  }

  /** One more than the highest id of a peer. */
  public int peerIdLimit() {
    return peersById.length;
  }

  /** Points the view at the name of a peer that is listed. */
  public Row encodedNameOf(int id, Row view) {
    return view.wrap(encodedNames, nameStarts[id], nameStarts[id + 1]);
  }

  public @Nullable Peer peer(Value name) {
    return peer(Row.of(name));
  }

  /** For a name that is still encoded. */
  public @Nullable Peer peer(Row name) {
    return peersByName.get(name);
  }
}
