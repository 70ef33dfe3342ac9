package org.peerlog.peer.config;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import org.peerlog.datalog.directory.Moves;
import org.peerlog.peer.trust.Placement;
import org.peerlog.peer.trust.Register;

/**
 * Placements of this node's peers that were in force, and that its own directory has forgotten,
 * since the authority went back in time. Their machines may have writes that no roll call would ask
 * for. Any thread may call.
 *
 * <p>Invariant: each was signed by the peer's owner, and put in force by the authority. So the node
 * that shows one can't have made it up.
 */
final class ForgottenPlacements {
  private record Forgotten(String peer, long placedAtMillis, List<String> keys) {
    String line() {
      return peer + " " + placedAtMillis + " " + String.join(",", keys) + "\n";
    }

    /** A later placement has had its machines asked, or has signed them off. */
    boolean isSettledBy(Moves moves) {
      return moves.history().stream()
          .filter(later -> later.placedAtMillis() >= placedAtMillis)
          .anyMatch(later -> later.othersAreOff() || later.keys().containsAll(keys));
    }
  }

  private final Path file;
  private final List<Forgotten> all = new CopyOnWriteArrayList<>();

  ForgottenPlacements(Path nodeFolder) {
    file = nodeFolder.resolve("forgotten-placements.txt");
    for (String line : (Files.exists(file) ? TextFiles.read(file) : "").lines().toList()) {
      if (!line.matches("\\S+ \\d{1,18} \\S+")) {
        throw new ConfigException(file + " has a damaged line: " + line);
      }
      String[] words = line.split(" ", -1);
      all.add(new Forgotten(words[0], Long.parseLong(words[1]), List.of(words[2].split(",", -1))));
    }
  }

  /** Returns whether that directory has shown a placement that was not known to be forgotten. */
  boolean learn(Register own, int node, Register shown) {
    int known = all.size();
    for (String peer : own.peersOn(node)) {
      Placement present = own.placement(peer);
      if (shown.placements().get(peer) instanceof Placement later
          && later.signedAtMillis() > present.signedAtMillis()
          && later.ownerKey().equals(present.ownerKey())
          && !concerns(peer, own.movesOf(peer))) {
        later.checkSignature();
        all.add(new Forgotten(peer, later.signedAtMillis(), shown.movesOf(peer).present().keys()));
      }
    }
    return all.size() > known;
  }

  void save() {
    TextFiles.replace(file, String.join("", all.stream().map(Forgotten::line).toList()));
  }

  boolean concerns(String peer, Moves moves) {
    return all.stream().anyMatch(each -> each.peer.equals(peer) && !each.isSettledBy(moves));
  }
}
