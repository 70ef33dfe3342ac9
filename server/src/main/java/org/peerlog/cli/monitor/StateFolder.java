package org.peerlog.cli.monitor;

import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.Closeable;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.LocalDate;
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
  private static final int FORMAT = 2;

  /**
   * @param made the number of the last digest
   * @param sent the number of the last that was delivered, as were all before it
   */
  record State(
      int format,
      String peer,
      long made,
      long sent,
      Reported reported,
      List<Alerts.Alert> alerts) {}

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
      return new State(FORMAT, peer, 0, 0, Reported.NOTHING, List.of());
    }
    State state;
    try {
      JsonNode json = MonitorJson.readLarge(file);
      if (json instanceof ObjectNode object && json.path("format").asInt() == 1) {
        FirstStateFormat.migrate(object);
      }
      if (json.path("reported") instanceof ObjectNode reported && !reported.has("versions")) {
        FirstStateFormat.addVersions(
            reported, numbered(root, "records", json.path("made").asLong()));
      }
      if (json instanceof ObjectNode object && !object.has("alerts")) {
        object.putArray("alerts");
      }
      state = MonitorJson.MAPPER.treeToValue(json, State.class);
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

  List<Alerts.Alert> alerts() {
    return state.alerts;
  }

  long nextNumber() {
    return state.made + 1;
  }

  /** The value of {@code today} in the last audit that was reported. Null if no record is left. */
  @Nullable LocalDate lastDay() throws IOException {
    for (long number = state.made; number > 0; number--) {
      if (recordOf(number) instanceof JsonNode record) {
        return LocalDate.parse(record.path("today").asText());
      }
    }
    return null;
  }

  @Nullable JsonNode recordOf(long digest) throws IOException {
    Path record = numbered(root, "records", digest);
    return Files.exists(record) ? MonitorJson.readLarge(record) : null;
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

  void commit(Digest digest, Reported reported, List<Alerts.Alert> alerts) throws IOException {
    ObjectNode json = MonitorJson.MAPPER.valueToTree(digest);
    json.put("subject", DigestText.subject(digest)).put("text", DigestText.of(digest));
    saveFirstState();
    TextFiles.replace(draftOf(nextNumber()), json.toPrettyString() + "\n");
    save(new State(FORMAT, state.peer, nextNumber(), state.sent, reported, alerts));
    numberLastDigest();
  }

  /** Oldest first. It stops at the first that fails, so that they arrive in order. */
  void sendAll(Delivery delivery) throws IOException, InterruptedException {
    while (state.sent < state.made) {
      Path file = numbered(root, "digests", state.sent + 1);
      try {
        delivery.send(MonitorJson.MAPPER.readTree(TextFiles.read(file)), file);
      } catch (IOException e) {
        throw new Failure(
            Exit.FAILED,
            "%s was not delivered: %s. The next run sends it, and any after it"
                .formatted(file, e.getMessage()));
      }
      save(new State(FORMAT, state.peer, state.made, state.sent + 1, state.reported, state.alerts));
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
