package org.peerlog.cli.monitor;

import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;
import static java.util.Objects.requireNonNullElse;

import com.fasterxml.jackson.annotation.JsonUnwrapped;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.MissingNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.Closeable;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.peerlog.cli.audit.AuditRecord;
import org.peerlog.cli.output.Exit;
import org.peerlog.cli.output.Failure;
import org.peerlog.peer.config.ConfigException;
import org.peerlog.peer.config.TextFiles;
import org.peerlog.peer.file.Durable;

/**
 * What the monitor keeps between runs. One run holds it at a time.
 *
 * <p>Invariant: a change counts as reported only once its digest is on disk, and both take effect
 * in one replacement of {@code state.json}. So a run that is killed loses nothing. The digest gets
 * its number only after that, so one that the state does not know shows that the state is old.
 */
final class StateFolder implements Closeable {
  private static final int FORMAT = 3;
  private static final List<String> FOR_DELIVERY = List.of("id", "subject", "text");

  /**
   * @param made the number of the last digest
   * @param sent the number of the last that was delivered, as were all before it
   */
  record State(int format, String peer, long made, long sent, Reported reported) {}

  record DigestFile(@JsonUnwrapped Digest digest, String subject, String text) {}

  private final Path root;
  private final FileChannel lock;
  private State state;

  StateFolder(Path root, String peer) throws IOException {
    if (Files.exists(root) && !Files.isDirectory(root)) {
      throw Failure.badInput(root + " is a file; give --state a folder");
    }
    this.root = root;
    Files.createDirectories(root.resolve("digests"));
    Files.createDirectories(root.resolve("records"));
    this.lock = FileChannel.open(root.resolve("lock"), CREATE, WRITE);
    try {
      if (lock.tryLock() == null) {
        throw new Failure(Exit.FAILED, "another monitor is using " + root);
      }
      this.state = read(root, peer);
      refuseAnOldState();
      numberLastDigest();
    } catch (IOException | RuntimeException e) {
      lock.close();
      throw e;
    }
  }

  private static State read(Path root, String peer) {
    Path file = root.resolve("state.json");
    String advice = "restore it, or begin again with another folder";
    if (!Files.exists(file)) {
      if (Files.exists(numbered(root, "records", 1))
          || Files.exists(numbered(root, "digests", 1))) {
        throw Failure.badInput(file + " is missing; " + advice);
      }
      return new State(FORMAT, peer, 0, 0, Reported.NOTHING);
    }
    State state;
    try {
      state =
          MonitorJson.fieldsOf(file, "format"::equals).path("format").asInt() == FORMAT
              ? MonitorJson.read(file, State.class)
              : migrated(root, MonitorJson.readLarge(file));
    } catch (JsonProcessingException _) {
      state = null;
    } catch (IOException e) {
      throw new ConfigException("cannot read " + file + ": " + e, e);
    }
    if (state == null || state.format != FORMAT) {
      throw Failure.badInput(file + " is damaged, or is a later release's; " + advice);
    }
    if (!state.peer.equals(peer)) {
      throw Failure.badInput(
          "%s is the monitor of %s; give %s a folder of its own".formatted(root, state.peer, peer));
    }
    return state;
  }

  private static @Nullable State migrated(Path root, JsonNode json) throws IOException {
    if (!(json instanceof ObjectNode state)) {
      return null;
    }
    if (state.path("format").asInt() == 1) {
      FirstStateFormat.migrate(state);
    }
    if (state.path("format").asInt() == 2) {
      JsonNode record = null;
      for (long run = state.path("made").asLong(); record == null && run > 0; run--) {
        record = headOfRecord(root, run);
      }
      SecondStateFormat.migrate(state, requireNonNullElse(record, MissingNode.getInstance()));
    }
    return MonitorJson.MAPPER.treeToValue(state, State.class);
  }

  private void refuseAnOldState() throws IOException {
    try (Stream<Path> digests = Files.list(root.resolve("digests"))) {
      long last =
          digests
              .map(file -> file.getFileName().toString())
              .filter(name -> name.matches("\\d{1,18}\\.json"))
              .mapToLong(name -> Long.parseLong(name.replace(".json", "")))
              .max()
              .orElse(0);
      if (last > state.made) {
        throw Failure.badInput(
            "%s is older than digest %d, so changes could go untold; restore a later one, or begin again with another folder"
                .formatted(root.resolve("state.json"), last));
      }
    }
  }

  private void numberLastDigest() throws IOException {
    if (Files.exists(draftOf(state.made))) {
      Files.move(draftOf(state.made), numbered(root, "digests", state.made), ATOMIC_MOVE);
      Durable.sync(root.resolve("digests"));
    }
  }

  private Path draftOf(long digest) {
    return root.resolve("digests").resolve("%05d.draft".formatted(digest));
  }

  Reported reported() {
    return state.reported;
  }

  long nextNumber() {
    return state.made + 1;
  }

  /** All of that run's record of the portfolio but its rows. Null if it left none. */
  @Nullable JsonNode headOfRecord(long digest) throws IOException {
    return headOfRecord(root, digest);
  }

  private static @Nullable JsonNode headOfRecord(Path root, long digest) throws IOException {
    Path record = numbered(root, "records", digest);
    return Files.exists(record) ? MonitorJson.fieldsOf(record, name -> !name.equals("rows")) : null;
  }

  /** Keeps the record for the next digest, and returns its file. */
  Path keep(AuditRecord record) throws IOException {
    saveFirstState();
    Path file = numbered(root, "records", nextNumber());
    for (int attempt = 2;
        Files.exists(file);
        attempt++) { // Another form's, or left by a run with no digest.
      file = file.resolveSibling("%05d-%d.json".formatted(nextNumber(), attempt));
    }
    record.write(file);
    return file;
  }

  void commit(Digest digest, Reported reported) throws IOException {
    var whole = new DigestFile(digest, DigestText.subject(digest), DigestText.of(digest));
    saveFirstState();
    TextFiles.replace(
        draftOf(nextNumber()),
        out -> {
          MonitorJson.MAPPER.writerWithDefaultPrettyPrinter().writeValue(out, whole);
          out.write('\n');
        });
    save(new State(FORMAT, state.peer, nextNumber(), state.sent, reported));
    numberLastDigest();
  }

  /** Oldest first. It stops at the first that fails, so that they arrive in order. */
  void sendAll(Delivery delivery) throws IOException, InterruptedException {
    while (state.sent < state.made) {
      Path file = numbered(root, "digests", state.sent + 1);
      try {
        delivery.send(MonitorJson.fieldsOf(file, FOR_DELIVERY::contains), file);
      } catch (IOException e) {
        throw new Failure(
            Exit.FAILED,
            "%s was not delivered: %s. The next run sends it, and any after it"
                .formatted(file, e.getMessage()));
      }
      save(new State(FORMAT, state.peer, state.made, state.sent + 1, state.reported));
    }
  }

  /** The state is saved before any other file, so that its loss can't pass for a first run. */
  private void saveFirstState() throws IOException {
    if (state.made == 0) {
      save(state);
    }
  }

  private void save(State next) throws IOException {
    TextFiles.replace(root.resolve("state.json"), out -> MonitorJson.MAPPER.writeValue(out, next));
    state = next;
  }

  private static Path numbered(Path root, String kind, long number) {
    return root.resolve(kind).resolve("%05d.json".formatted(number));
  }

  @Override
  public void close() throws IOException {
    lock.close();
  }
}
