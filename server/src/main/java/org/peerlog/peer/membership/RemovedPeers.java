package org.peerlog.peer.membership;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.peerlog.peer.config.ConfigException;
import org.peerlog.peer.config.TextFiles;
import org.peerlog.peer.trust.Placement;
import org.peerlog.peer.trust.Register;
import org.peerlog.peer.trust.Removal;

/**
 * The last placement of each peer that was removed. Nodes remember a peer's owner for ever, and
 * would refuse the whole directory if the peer came back to them against that owner's word.
 */
record RemovedPeers(Path folder) {
  /**
   * @param neverHeld see {@link org.peerlog.peer.trust.Register.Move#neverHeld}
   */
  void add(Placement last, List<String> neverHeld) {
    Path keys = neverHeldOf(last.peer());
    if (!neverHeld.isEmpty() || Files.exists(keys)) {
      save(keys, String.join("\n", neverHeld));
    }
    save(fileOf(last.peer()), last.text());
  }

  /** The folder may be from a backup that is older than a removal. */
  void catchUp(List<Removal> removals) {
    for (Removal removal : removals) {
      Placement last = removal.last();
      Path file = fileOf(last.peer());
      if (!Files.exists(file) || !TextFiles.read(file).equals(last.text())) {
        addNewcomer(last, removal.newcomer());
        add(last, removal.neverHeld());
      }
    }
  }

  private static void save(Path file, String text) {
    if (Files.exists(file)) {
      TextFiles.replace(file, text);
    } else {
      TextFiles.create(file, text);
    }
  }

  List<String> neverHeld(String peer) {
    Path file = neverHeldOf(peer);
    return Files.exists(file) ? TextFiles.read(file).lines().toList() : List.of();
  }

  /** See {@link org.peerlog.peer.trust.Register.Move#primarySinceMillis}. */
  void addTerm(Placement last, long primarySinceMillis) {
    save(termOf(last.peer()), last.signedAtMillis() + " " + primarySinceMillis + "\n");
  }

  /**
   * When the term of the last primary began. Without a record the owner's word stands, or an
   * earlier term of the same node would pass for this one.
   *
   * @param next the placement under which the peer comes, or comes back
   */
  long primarySinceMillis(Placement next) {
    Placement last = lastPlacement(next.peer()).orElse(next);
    Path file = termOf(next.peer());
    String record = Files.exists(file) ? TextFiles.read(file).strip() : "";
    return record.matches(last.signedAtMillis() + " \\d{1,18}")
        ? Long.parseLong(record.substring(record.indexOf(' ') + 1))
        : last.history().primarySinceMillis();
  }

  private Path termOf(String peer) {
    return folder.resolve(peer + ".term");
  }

  void addNewcomer(Placement last, String key) {
    save(newcomerOf(last.peer()), last.signedAtMillis() + " " + key + "\n");
  }

  /** The {@link Register.Move#newcomer} that the peer had when it was removed. */
  String newcomer(Placement last) {
    Path file = newcomerOf(last.peer());
    String[] words = (Files.exists(file) ? TextFiles.read(file).strip() : "").split(" ", -1);
    return words.length > 1 && words[0].equals(Long.toString(last.signedAtMillis()))
        ? words[1]
        : Placement.NOBODY;
  }

  private Path newcomerOf(String peer) {
    return folder.resolve(peer + ".newcomer");
  }

  Optional<Placement> lastPlacement(String peer) {
    Path file = fileOf(peer);
    return Files.exists(file)
        ? Optional.of(TextFiles.parse(file, Placement::read))
        : Optional.empty();
  }

  /** Only the peer's present copies know of a node that its next placement has left out. */
  void addForgotten(Placement replaced) {
    Path file = forgottenOf(replaced.peer()).resolve(replaced.signedAtMillis() + ".txt");
    if (!Files.exists(file)) {
      TextFiles.create(file, replaced.text());
    }
  }

  /** The peer's placements that named a node which the one after them did not know of. */
  List<Placement> forgotten(String peer) {
    if (!Files.exists(forgottenOf(peer))) {
      return List.of();
    }
    try (Stream<Path> files = Files.list(forgottenOf(peer))) {
      return files
          .filter(file -> file.toString().endsWith(".txt"))
          .sorted()
          .map(file -> TextFiles.parse(file, Placement::read))
          .toList();
    } catch (IOException e) {
      throw new ConfigException("cannot read " + forgottenOf(peer) + ": " + e.getMessage(), e);
    }
  }

  void addUnlisted(String peer, List<String> keys) {
    var all = new TreeSet<>(unlisted(peer));
    if (all.addAll(keys)) {
      save(unlistedOf(peer), String.join("\n", all));
    }
  }

  /** The keys that the peer's placements have ceased to list. Each may have a left-over folder. */
  List<String> unlisted(String peer) {
    Path file = unlistedOf(peer);
    return Files.exists(file) ? TextFiles.read(file).lines().toList() : List.of();
  }

  private Path unlistedOf(String peer) {
    return folder.resolve(peer + ".unlisted");
  }

  private Path forgottenOf(String peer) {
    return folder.resolve(peer + ".forgotten");
  }

  private Path neverHeldOf(String peer) {
    return folder.resolve(peer + ".never-held");
  }

  private Path fileOf(String peer) {
    return folder.resolve(peer + ".txt");
  }
}
