package org.peerlog.peer.copy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import org.peerlog.datalog.engine.wire.WitnessFrame.Note;
import org.peerlog.datalog.value.ByteReader;
import org.peerlog.datalog.value.ByteWriter;
import org.peerlog.datalog.value.MalformedException;
import org.peerlog.datalog.value.Text;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The notes that this node keeps as a witness: the last from each copy, in a file of its own. They
 * are not synced, and need no checksum, since their sender checks them. Any thread may call.
 */
final class HeldNotes {
  private static final Logger LOG = LoggerFactory.getLogger(HeldNotes.class);

  private final Path folder;
  private final Executor disk;
  private final Map<Integer, Map<Text, Note>> bySender = new ConcurrentHashMap<>();
  private final Map<Path, byte[]> unsaved = new ConcurrentHashMap<>();

  HeldNotes(Path folder, Executor disk) {
    this.folder = folder;
    this.disk = disk;
    if (folder.toFile().list() instanceof String[] names) {
      for (String name : names) {
        try {
          var in = new ByteReader(Files.readAllBytes(folder.resolve(name)));
          hold(in.getInt(), Note.read(in));
        } catch (IOException | MalformedException e) {
          LOG.warn("{} can't be read: {}", folder.resolve(name), e.getMessage());
        }
      }
    }
  }

  List<Note> from(int sender) {
    return List.copyOf(bySender.getOrDefault(sender, Map.of()).values());
  }

  /** The caller has checked that the sender holds a peer of that name. It does not block. */
  void keep(int sender, Note note) {
    hold(sender, note);
    Path file = folder.resolve(note.peer() + "." + sender);
    if (unsaved.put(file, note.writeTo(new ByteWriter(128).putVarint(sender)).toArray()) == null) {
      disk.execute(() -> save(file));
    }
  }

  private void hold(int sender, Note note) {
    bySender.computeIfAbsent(sender, _ -> new ConcurrentHashMap<>()).put(note.peer(), note);
  }

  private void save(Path file) {
    byte[] bytes = unsaved.remove(file);
    try {
      if (!Files.isDirectory(folder)) {
        Files.createDirectories(folder);
      }
      Files.write(file, bytes, StandardOpenOption.CREATE, StandardOpenOption.WRITE);
    } catch (IOException e) {
      LOG.warn("cannot write {}: {}", file, e.getMessage());
    }
  }
}
