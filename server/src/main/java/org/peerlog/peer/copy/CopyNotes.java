package org.peerlog.peer.copy;

import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import javax.crypto.SecretKey;
import org.jspecify.annotations.Nullable;
import org.peerlog.datalog.engine.wire.WitnessFrame;
import org.peerlog.datalog.engine.wire.WitnessFrame.Note;
import org.peerlog.datalog.store.Forgotten;
import org.peerlog.datalog.store.Pin;
import org.peerlog.datalog.store.Reading;
import org.peerlog.datalog.store.Snapshot;
import org.peerlog.datalog.value.ByteReader;
import org.peerlog.datalog.value.MalformedException;
import org.peerlog.peer.replication.FrameHeaders;
import org.peerlog.peer.replication.Status;

/**
 * The notes that one copy can leave with {@link Witnesses}: its own, and the last that each partner
 * has sealed. Those come with the frames of a write, and can't be checked here. Any thread may
 * call.
 */
final class CopyNotes {
  private final HostedCopy copy;
  private final CopyResources node;
  private final Map<Integer, Note> sent = new ConcurrentHashMap<>();
  private final Map<Integer, Note> partners = new ConcurrentHashMap<>();
  private @Nullable SecretKey secret;
  private @Nullable PositionMac mac;
  private @Nullable Note last;
  private volatile Forgotten order = Forgotten.NOTHING;

  CopyNotes(HostedCopy copy, CopyResources node) {
    this.copy = copy;
    this.node = node;
  }

  /** Of the newest version that is on two disks. Null while the copy does not serve. */
  @Nullable Note own() {
    // A replica has secured a version before its primary serves it, but shows it only afterwards.
    Status status = copy.status();
    return status.serving()
            && copy.open(new Pin.Served(status.safeVersion()))
                instanceof Reading.Ready(Snapshot safe)
        ? seal(safe.version(), safe.epoch(), status.filledUnderMillis())
        : null;
  }

  /** The last that this node has noted. */
  Forgotten order() {
    return order;
  }

  void setOrder(Forgotten noted) {
    order = noted;
  }

  synchronized Note seal(Forgotten noted) {
    long code = mac().ofOrder(noted.before(), noted.mac());
    return new Note(copy.peer().name(), noted.before(), noted.mac(), 0, code);
  }

  private PositionMac mac() {
    SecretKey now = node.secret().get();
    if (mac == null || !now.equals(secret)) {
      secret = now;
      mac = new PositionMac(now, copy.peer().name());
      last = null;
    }
    return mac;
  }

  private synchronized Note seal(long version, long epoch, long placedAtMillis) {
    PositionMac present = mac();
    if (last == null
        || last.version() != version
        || last.epoch() != epoch
        || last.placedAtMillis() != placedAtMillis) {
      long code = present.ofNote(version, epoch, placedAtMillis);
      last = new Note(copy.peer().name(), version, epoch, placedAtMillis, code);
    }
    return last;
  }

  @Nullable Note of(int partner) {
    return partners.get(partner);
  }

  /** Queues this copy's note for a partner that lacks it, to leave with the next frame. */
  void sendTo(int partner) {
    if (node.links().wireVersion(partner) >= WitnessFrame.FIRST_WITH_CARRIED_NOTES
        && own() instanceof Note note
        && !note.equals(sent.put(partner, note))) {
      node.links().send(partner, note.writeTo(FrameHeaders.ofNote(note.peer())).toArray());
    }
  }

  void received(int partner, ByteReader frame) {
    try {
      Note note = Note.read(frame);
      if (note.peer().equals(copy.peer().name()) && copy.assignment().isOtherCopy(partner)) {
        partners.put(partner, note);
        return;
      }
    } catch (MalformedException _) {
      // It is counted below.
    }
    node.meters().framesRejected.increment();
  }

  void lost(int partner) {
    sent.remove(partner);
    partners.remove(partner);
  }
}
