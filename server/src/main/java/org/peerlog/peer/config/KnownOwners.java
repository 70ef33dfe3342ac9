package org.peerlog.peer.config;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.peerlog.datalog.directory.Peer;
import org.peerlog.peer.trust.Keys;
import org.peerlog.peer.trust.Placement;
import org.peerlog.peer.trust.Register;
import org.peerlog.peer.trust.TrustException;

/**
 * The owner of each peer that a node has held, and that owner's latest placement. As with SSH's
 * known hosts, the first key seen for a name is believed, since the node has no data of that peer
 * yet. Only the node's operator can make it forget one, by deleting its line from the file.
 *
 * <p>Invariant: the node uses no directory that puts one of its peers where the owner has not.
 */
public final class KnownOwners {
  public static final String FILE = "owners.txt";

  /** With store format 1, the peer's number followed its name. */
  private static final String FORMAT_ONE = "^(\\S+) \\d+( \\S+ \\S+ \\S+)$";

  /**
   * @param digest of the whole placement, so that a node checks each signature only once
   */
  private record Known(String peer, String owner, long signedAtMillis, String digest) {
    static Known of(Placement placement) {
      return new Known(
          placement.peer(),
          Keys.fingerprint(placement.owner()),
          placement.signedAtMillis(),
          digestOf(placement));
    }

    String line() {
      return peer + " " + owner + " " + signedAtMillis + " " + digest + "\n";
    }
  }

  private final Path file;
  private final Map<String, Known> byPeer = new TreeMap<>();

  /** The lines that the file lacks, by peer. */
  private final Map<String, Known> unsaved = new TreeMap<>();

  private boolean isUnsaved;

  private KnownOwners(Path file) {
    this.file = file;
  }

  /**
   * Holds a directory to what a node's folder knows, and returns what is known with it.
   *
   * @param inForce what the node has used so far, by which a damaged line is recognised
   * @throws TrustException if it places a peer on that node without the owner's consent
   */
  public static KnownOwners check(Path nodeFolder, Register inForce, Register register, int node) {
    return new KnownOwners(nodeFolder.resolve(FILE)).followedBy(inForce, register, node);
  }

  /** As {@link #check}: it reads the file again, and adds what could not be saved there. */
  KnownOwners followedBy(Register inForce, Register register, int node) {
    var known = new KnownOwners(file);
    known.read(
        Stream.of(inForce, register).flatMap(each -> each.placements().values().stream()).toList());
    unsaved.values().forEach(known::put);
    for (Peer peer : register.peers()) {
      String name = peer.name().toString();
      if (peer.livesOn(node) || known.hasSameOwner(name, register)) {
        known.learn(register.placement(name));
      }
    }
    return known;
  }

  /** Whether the node has checked this placement, as it does even after the peer has left it. */
  public static boolean hasChecked(Path nodeFolder, Placement placement) {
    var known = new KnownOwners(nodeFolder.resolve(FILE));
    try {
      known.read(List.of(placement));
    } catch (ConfigException _) {
      return false;
    }
    return known.has(placement);
  }

  boolean has(Placement placement) {
    return byPeer.get(placement.peer()) instanceof Known last
        && last.digest.equals(digestOf(placement));
  }

  /** The peers that the node held with store format 1, which kept no other record of them. */
  public static List<String> peersOfFormatOne(Path nodeFolder) {
    Path file = nodeFolder.resolve(FILE);
    return (Files.exists(file) ? KnownMembers.read(file) : "")
        .lines()
        .filter(line -> line.matches(FORMAT_ONE))
        .map(line -> line.replaceFirst(FORMAT_ONE, "$1"))
        .toList();
  }

  static String digestOf(Placement placement) {
    return Keys.sha256(placement.text().getBytes(UTF_8));
  }

  /** A node follows a peer that has left it, or an old placement could send that peer back. */
  private boolean hasSameOwner(String peer, Register register) {
    return byPeer.get(peer) instanceof Known before
        && before.owner.equals(Keys.fingerprint(register.placement(peer).owner()));
  }

  void save() {
    if (isUnsaved) {
      TextFiles.replace(file, byPeer.values().stream().map(Known::line).collect(joining()));
      isUnsaved = false;
      unsaved.clear();
    }
  }

  /** A damaged line is written again if it still has the digest of one of those placements. */
  private void read(Collection<Placement> placements) {
    String text = Files.exists(file) ? KnownMembers.read(file) : "";
    Map<String, Placement> byDigest = new TreeMap<>();
    placements.forEach(each -> byDigest.put(digestOf(each), each));
    for (String saved : text.lines().filter(line -> !line.isBlank()).toList()) {
      String line = saved.replaceFirst(FORMAT_ONE, "$1$2");
      List<Known> meant =
          byDigest.keySet().stream()
              .filter(line::contains)
              .map(byDigest::get)
              .map(Known::of)
              .toList();
      String whole = meant.stream().map(Known::line).collect(joining());
      if (line.length() <= whole.length()) {
        meant.forEach(each -> byPeer.put(each.peer, each));
        isUnsaved |= !whole.equals(line + "\n");
        continue;
      }
      if (!line.matches("\\p{Graph}+ \\S+ -?\\d{1,18} \\S+")) {
        throw new ConfigException(file + " has a damaged line: " + line);
      }
      String[] words = line.split(" ", -1);
      byPeer.put(words[0], new Known(words[0], words[1], Long.parseLong(words[2]), words[3]));
    }
  }

  private void learn(Placement placement) {
    String peer = placement.peer();
    String digest = digestOf(placement);
    Known before = byPeer.get(peer);
    if (before != null && before.digest.equals(digest)) {
      return;
    }
    placement.checkSignature();
    String owner = Keys.fingerprint(placement.owner());
    if (before != null && !before.owner.equals(owner)) {
      throw new TrustException(
          ("the directory gives %s another owner's key, %s. Only if that is really the owner's"
                  + " new key, delete the peer's line from %s")
              .formatted(peer, owner, file));
    }
    if (before != null && placement.signedAtMillis() < before.signedAtMillis) {
      throw new TrustException(
          "the directory goes back to a placement of " + peer + " that its owner has replaced");
    }
    put(Known.of(placement));
  }

  private void put(Known line) {
    byPeer.put(line.peer, line);
    unsaved.put(line.peer, line);
    isUnsaved = true;
  }
}
