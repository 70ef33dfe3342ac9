package org.peerlog.peer.replication;

import java.util.ArrayDeque;
import java.util.Queue;
import org.peerlog.datalog.store.Entry;
import org.peerlog.datalog.value.MalformedException;

/** What one replica has been sent in an epoch, and has yet to confirm. */
final class Backlog {
  private record Group(long lastVersion, long bytes) {}

  private final Queue<Group> groups = new ArrayDeque<>();
  private long bytes;
  private int parts;
  private long lastPart;

  void sent(ReplicationMessage message) {
    if (message instanceof ReplicationMessage.Entries frame) {
      long size = 0;
      for (Entry entry : frame.entries()) {
        size += entry.payload().length;
      }
      groups.add(new Group(frame.entries().getLast().version(), size));
      bytes += size;
    } else if (message instanceof ReplicationMessage.NextPart frame) {
      lastPart = frame.part().index();
      parts++;
    }
  }

  void confirmed(long version) {
    while (!groups.isEmpty() && groups.element().lastVersion <= version) {
      bytes -= groups.remove().bytes;
    }
  }

  void partTaken(long index) {
    if (parts == 0 || index != lastPart - parts + 1) {
      throw new MalformedException("the replica took part %d, which was not due".formatted(index));
    }
    parts--;
  }

  long bytes() {
    return bytes;
  }

  int parts() {
    return parts;
  }
}
