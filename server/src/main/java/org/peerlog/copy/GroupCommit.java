package org.peerlog.copy;

import it.unimi.dsi.fastutil.ints.Int2ObjectArrayMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import java.util.ArrayList;
import java.util.List;
import org.peerlog.transport.Links;

/**
 * Several copies' turns, taken together on one thread. Their small writes share one sync, and what
 * they say to one node leaves as one {@link GroupCommitFrame}, whose copies form a group commit
 * there too. A sync, a packet and a thread's waking each cost more than the write itself.
 *
 * <p>Invariant: a copy with long work to do leaves the group commit, so that it holds up no other.
 */
final class GroupCommit {
  private final Int2ObjectMap<List<byte[]>> frames = new Int2ObjectArrayMap<>();

  private final List<Mailbox> members = new ArrayList<>();

  private GroupCommit() {}

  /** Skips any mailbox that is having a turn already, since that one will take another. */
  static void run(List<Mailbox> mailboxes, Links links) {
    var groupCommit = new GroupCommit();
    List<Mailbox> members = groupCommit.members;
    for (Mailbox mailbox : mailboxes) {
      if (mailbox.join()) {
        members.add(mailbox);
      }
    }
    try {
      for (Mailbox member : members) {
        member.flush(groupCommit);
      }
      for (var each : groupCommit.frames.int2ObjectEntrySet()) {
        GroupCommitFrame.pack(each.getValue(), frame -> links.send(each.getIntKey(), frame));
      }
      links.flush();
    } finally {
      // Only now, or the frames of a copy's next turn could overtake these.
      for (Mailbox member : members) {
        member.endTurn();
      }
    }
  }

  boolean isShared() {
    return members.size() > 1;
  }

  void send(int node, byte[] frame) {
    frames.computeIfAbsent(node, _ -> new ArrayList<>()).add(frame);
  }
}
