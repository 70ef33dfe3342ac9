package org.peerlog.peer.access;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.joining;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.KeyPair;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.peerlog.datalog.directory.Directory;
import org.peerlog.datalog.directory.Peer;
import org.peerlog.datalog.fairness.Asker;
import org.peerlog.datalog.transport.Links;
import org.peerlog.peer.trust.Keys;
import org.peerlog.peer.trust.Placement;
import org.peerlog.peer.trust.Register;

/**
 * One machine of a {@link TokenSimulation}: real {@link Keyrings} and files, with a thread that is
 * turned by hand.
 */
final class TokenMachine implements TokenThread {
  /** One directory, of a consortium with one peer. */
  record Edition(Directory directory, Register register) {
    Peer peer() {
      return directory.peers().getFirst();
    }

    Placement placement() {
      return register.placement("acme");
    }
  }

  final int node;
  final KeyPair keys = Keys.generate();
  final String key = Keys.fingerprint(keys.getPublic());
  final Path folder;
  final Path data;

  /** It is off for good. */
  boolean isLost;

  /** The last placement under which its copy of the facts passed the roll call. */
  long inStepAtMillis;

  private final Queue<Runnable> tasks = new ArrayDeque<>();
  private @Nullable Edition edition;
  private @Nullable Keyrings keyrings;
  private Runnable repeated = () -> {};

  TokenMachine(int node, Path folder) {
    this.node = node;
    this.folder = folder;
    this.data = folder.resolve("data");
  }

  Edition edition() {
    return requireNonNull(edition);
  }

  Peer peer() {
    return edition().peer();
  }

  Keyrings keyrings() {
    return requireNonNull(keyrings);
  }

  boolean isRunning() {
    return keyrings != null;
  }

  boolean isListedIn(Edition some) {
    return some.directory.keyOf(node).equals(key);
  }

  /** Whether it would check a client's token. */
  boolean identifies() {
    return isRunning() && edition().placement().names(key) && keyrings().isCurrent(peer());
  }

  boolean accepts(String secret) {
    try {
      var _ = requireNonNull(keyrings().of(peer())).identify(secret, 0);
      return true;
    } catch (UnauthenticatedException _) {
      return false;
    }
  }

  String describe() {
    if (!isRunning() || !(keyrings().of(peer()) instanceof Keyring ring)) {
      return "has nothing open";
    }
    return "under directory %d is %s with %s, and has %s primary's list"
        .formatted(
            edition().directory.serial(),
            !identifies() ? "waiting" : keyrings().isComplete(peer()) ? "complete" : "current",
            ring.tokens().stream()
                .filter(token -> !token.revoked())
                .map(Token::name)
                .collect(joining(" ")),
            ring.primarysList() == null ? "no" : "a");
  }

  void adopt(Edition next) throws IOException {
    if (edition == null || next.directory.serial() > edition.directory.serial()) {
      edition = next;
      if (keyrings != null) {
        keyrings.follow(directory());
      }
    }
  }

  /** A machine that has been dismissed holds no peer. */
  private Directory directory() {
    Directory latest = edition().directory;
    return isListedIn(edition())
        ? latest
        : new Directory(latest.serial(), latest.nodes(), List.of());
  }

  void start(Links links) throws IOException {
    var signers =
        new Signers(
            () -> keys,
            _ -> edition().placement(),
            _ -> edition().register.move("acme"),
            _ -> inStepAtMillis,
            (_, other) -> awaitsInRollCall(other),
            (_, _) -> false,
            _ -> true);
    keyrings = new Keyrings(node, this::directory, signers, links, folder, data, this);
    keyrings.start();
  }

  boolean awaitsInRollCall(String other) {
    var moves = edition().register.movesOf("acme");
    return !moves.isSignedOff(other)
        && !moves.present().keys().contains(other)
        && moves.history().stream()
            .anyMatch(
                each -> each.placedAtMillis() >= inStepAtMillis && each.keys().contains(other));
  }

  void tick() {
    tasks.add(repeated);
    work();
  }

  void work() {
    while (tasks.poll() instanceof Runnable task) {
      task.run();
    }
  }

  /** As a kill: the tasks that wait are lost. */
  @Override
  public void close() {
    keyrings = null;
    repeated = () -> {};
    tasks.clear();
  }

  static Map<Path, byte[]> tokenFilesIn(Path folder) throws IOException {
    var files = new TreeMap<Path, byte[]>();
    try (Stream<Path> all = Files.list(Files.createDirectories(folder.resolve("tokens")))) {
      for (Path file : all.toList()) {
        files.put(file, Files.readAllBytes(file));
      }
    }
    return files;
  }

  /** It is killed, and its data folder then has only these files. */
  void replaceData(Map<Path, byte[]> files) throws IOException {
    close();
    for (Path file : tokenFilesIn(data).keySet()) {
      Files.delete(file);
    }
    for (Map.Entry<Path, byte[]> file : files.entrySet()) {
      Files.write(file.getKey(), file.getValue());
    }
  }

  @Override
  public void execute(Asker asker, Runnable work) {
    tasks.add(work);
  }

  @Override
  public void repeat(Runnable work, Duration pause) {
    repeated = work;
  }
}
