package org.peerlog.peer.config;

import static java.util.stream.Collectors.joining;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.peerlog.peer.trust.Keys;
import org.peerlog.peer.trust.Placement;
import org.peerlog.peer.trust.Register;
import org.peerlog.peer.trust.TrustException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The owner's key by which a node first knew each member. An export names its readers, and the
 * administrator could list somebody else under such a name. So a name keeps its rights here only
 * while that key has signed for its nodes, or until the node's operator deletes its line.
 */
final class KnownMembers {
  static final String FILE = "members.txt";

  private static final Logger LOG = LoggerFactory.getLogger(KnownMembers.class);

  /**
   * @param digest of the last placement, so that a node checks each signature only once
   */
  private record Known(String owner, String digest) {}

  private KnownMembers() {}

  /** Learns of new members, and returns those for whom another key has signed, or none. */
  static Set<String> withUnknownOwners(Path nodeFolder, Register register) {
    Path file = nodeFolder.resolve(FILE);
    String saved = Files.exists(file) ? read(file) : "";
    Map<String, Known> known = new TreeMap<>();
    boolean isDamaged = false;
    for (String line : saved.lines().filter(line -> !line.isBlank()).toList()) {
      String[] words = (line.strip() + "  ").split(" ", -1); // A damaged line matches no key.
      isDamaged |= !line.strip().endsWith(hashOf(words[0]));
      if (words[0].matches("[a-z0-9_-]+")) {
        known.put(words[0], new Known(words[1], words[2]));
      }
    }
    Set<String> unknown = new TreeSet<>();
    for (Placement placement : register.placements().values()) {
      if (isDamaged) { // Any member's line may have been lost, so none can be known to be new.
        known.putIfAbsent(placement.peer(), new Known("", ""));
      }
      try {
        learn(placement, known, saved);
      } catch (TrustException e) {
        unknown.add(placement.peer());
        LOG.warn(
            "{} is denied what is exported to it by name: {}. Only if that is really its owner's"
                + " new key, delete its line from {}",
            placement.peer(),
            e.getMessage(),
            file);
      }
    }
    String text =
        known.entrySet().stream()
            .map(
                each ->
                    "%s %s %s %s\n"
                        .formatted(
                            each.getKey(),
                            each.getValue().owner,
                            each.getValue().digest,
                            hashOf(each.getKey())))
            .collect(joining());
    try {
      if (!text.equals(saved)) {
        TextFiles.replace(file, text);
      }
    } catch (ConfigException e) { // A full disk must not keep a removed member in.
      LOG.error("New members' keys are not saved: {}", e.getMessage());
    }
    return unknown;
  }

  /** A damaged byte spoils only its own line. */
  static String read(Path file) {
    try {
      return new String(Files.readAllBytes(file), StandardCharsets.UTF_8);
    } catch (IOException e) {
      throw new ConfigException("cannot read " + file + ": " + e.getMessage(), e);
    }
  }

  /** Ends a member's line, so that damage to its name shows. */
  private static String hashOf(String member) {
    return Keys.sha256(member.getBytes(StandardCharsets.UTF_8));
  }

  private static void learn(Placement placement, Map<String, Known> known, String saved) {
    String digest = KnownOwners.digestOf(placement);
    Known before = known.get(placement.peer());
    String owner = Keys.fingerprint(placement.owner());
    if (before != null && !before.digest.equals(digest) && !saved.contains(digest)) {
      placement.checkSignature();
      if (!before.owner.equals(owner)) {
        throw new TrustException("its owner's key is now " + owner);
      }
    }
    known.put(placement.peer(), new Known(owner, digest));
  }
}
