package org.peerlog.peer.copy;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ScheduledExecutorService;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.peerlog.datalog.engine.wire.WitnessFrame.Note;
import org.peerlog.datalog.value.ByteReader;
import org.peerlog.datalog.value.ByteWriter;
import org.peerlog.datalog.value.MalformedException;
import org.peerlog.datalog.value.Text;
import org.peerlog.peer.process.Failures;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The notes that this node keeps as a witness, each at a fixed place in one file. They are not
 * synced, and need no checksum, since their sealer checks them. Any thread may call.
 *
 * <p>Invariant: a note replaces only the last that the same sender left for the same sealer. So a
 * partner can't take away a note that a copy has left itself.
 */
final class HeldNotes implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(HeldNotes.class);
  private static final String FILE = "notes";

  /** The notes of one audit come within about this time, and share a wake-up. */
  private static final long SAVE_MILLIS = 10;

  private record Key(int sender, int sealer, Text peer) {}

  private record Held(long offset, Note note) {}

  private final Path folder;
  private final ScheduledExecutorService disk;
  private final Map<Key, Held> notes = new HashMap<>();
  private Map<Long, byte[]> unsaved = new HashMap<>();
  private final long bytesAtStart;
  private long end;

  // These are confined to the disk's thread, while that runs.
  private final Map<Long, byte[]> toWrite = new TreeMap<>();
  private @Nullable FileChannel file;

  HeldNotes(Path folder, ScheduledExecutorService disk) {
    this.folder = folder;
    this.disk = disk;
    String[] names = folder.toFile().list();
    List<Path> older = new ArrayList<>();
    for (String name : names == null ? new String[0] : names) {
      if (name.equals(FILE)) {
        read(folder.resolve(name));
      } else {
        older.add(folder.resolve(name)); // Release 0.3.0 had a file for each note.
      }
    }
    bytesAtStart = end;
    older.forEach(this::read);
    if (save()) {
      older.forEach(path -> path.toFile().delete());
    }
  }

  private void read(Path path) {
    try {
      for (var in = new ByteReader(Files.readAllBytes(path)); in.remaining() > 0; ) {
        int sender = in.getInt();
        Note note = Note.read(in);
        hold(sender, in.remaining() > 0 ? in.getInt() : sender, note);
      }
    } catch (IOException | MalformedException e) {
      LOG.warn("{} can't be read to its end: {}", path, e.getMessage());
    }
  }

  /** Those that a node has sealed, and all of the peers that pass a test. */
  synchronized List<Note> of(int node, Predicate<Text> isOfItsPeer) {
    return notes.entrySet().stream()
        .filter(each -> each.getKey().sealer == node || isOfItsPeer.test(each.getKey().peer))
        .map(each -> each.getValue().note)
        .toList();
  }

  /** The caller has checked that both nodes hold a peer of that name. It does not block. */
  synchronized void keep(int sender, int sealer, Note note) {
    if (unsaved.isEmpty()) {
      var _ = disk.schedule(Failures.guarded(() -> save()), SAVE_MILLIS, MILLISECONDS);
    }
    hold(sender, sealer, note);
  }

  private synchronized void hold(int sender, int sealer, Note note) {
    byte[] bytes = note.writeTo(new ByteWriter(96).putVarint(sender)).putVarint(sealer).toArray();
    var key = new Key(sender, sealer, note.peer());
    long offset = notes.get(key) instanceof Held old ? old.offset : end;
    end = Math.max(end, offset + bytes.length);
    notes.put(key, new Held(offset, note));
    unsaved.put(offset, bytes);
  }

  private synchronized Map<Long, byte[]> takeUnsaved() {
    Map<Long, byte[]> taken = unsaved;
    unsaved = new HashMap<>();
    return taken;
  }

  /** What can't be written is tried again, since a hole would hide the notes after it. */
  private boolean save() {
    toWrite.putAll(takeUnsaved());
    try {
      for (var each : toWrite.entrySet()) {
        if (file == null) {
          file = FileChannel.open(Files.createDirectories(folder).resolve(FILE), CREATE, WRITE);
          file.truncate(bytesAtStart); // What could not be read would otherwise be read later.
        }
        file.write(ByteBuffer.wrap(each.getValue()), each.getKey());
      }
      toWrite.clear();
      return true;
    } catch (IOException e) {
      LOG.warn("cannot write in {}: {}", folder, e.getMessage());
      return false;
    }
  }

  /** After the disk's thread has ended. */
  @Override
  public void close() {
    var _ = save();
    try (var _ = file) {
      file = null;
    } catch (IOException _) {
      // Nothing was promised of it.
    }
  }
}
