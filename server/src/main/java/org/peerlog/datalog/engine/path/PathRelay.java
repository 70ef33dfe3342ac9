package org.peerlog.datalog.engine.path;

import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.BiPredicate;
import java.util.function.ObjIntConsumer;
import org.peerlog.datalog.directory.Directory;
import org.peerlog.datalog.directory.Peer;
import org.peerlog.datalog.engine.wire.Message;
import org.peerlog.datalog.engine.wire.Route;

/**
 * The origin's part in one attempt's paths: it passes letters between sites, and keeps the versions
 * that checks have pinned.
 *
 * <p>Invariant: such a version becomes the query's only once a site has followed that peer's reply,
 * and the origin has it from the peer's own node. So a peer that was only checked is in no verdict.
 */
public final class PathRelay {
  /** Beyond so many bytes of letters, the calls go on hop by hop. */
  private static final int MOST_BYTES = 4 << 20;

  private final Route route;
  private final Directory directory;
  private final Map<Integer, Message.CheckedVersion> versions = new HashMap<>(0);
  private final IntSet askers = new IntOpenHashSet(0);

  /** By addressee. They wait for the end of the round, so that their links start together. */
  private final Map<Integer, List<Message.Letter>> replies = new LinkedHashMap<>(0);

  private long bytes;

  public PathRelay(Route route, Directory directory) {
    this.route = route;
    this.directory = directory;
  }

  /**
   * @param relay is given each letter of checks, which then names its sender, and its addressee
   */
  public void receive(int sender, Message.PathNotes notes, ObjIntConsumer<Message.Letter> relay) {
    noteVersions(sender, notes.versions());
    for (Message.Letter letter : notes.checks()) {
      if (directory.node(letter.node()) != null && admits(letter)) {
        askers.add(sender);
        relay.accept(new Message.Letter(sender, letter.bytes()), letter.node());
      }
    }
    for (Message.Letter letter : notes.replies()) {
      if (askers.contains(letter.node()) && admits(letter)) {
        replies
            .computeIfAbsent(letter.node(), _ -> new ArrayList<>())
            .add(new Message.Letter(sender, letter.bytes()));
      }
    }
  }

  public void noteVersions(int sender, List<Message.CheckedVersion> checked) {
    for (Message.CheckedVersion each : checked) {
      if (nodeOf(each.peer()) == sender) {
        versions.putIfAbsent(each.peer(), each);
      }
    }
  }

  /**
   * That peer's reply has been followed. Returns false if the query has another version of it.
   *
   * @param adopt is given a node and its version, and says whether the query agrees
   */
  public boolean adopt(int peer, BiPredicate<Integer, Message.CheckedVersion> adopt) {
    return !(versions.get(peer) instanceof Message.CheckedVersion version)
        || adopt.test(nodeOf(peer), version);
  }

  /** All that have been reported, whether or not a site has followed their replies. */
  public Collection<Message.CheckedVersion> versions() {
    return versions.values();
  }

  public boolean hasNews() {
    return !replies.isEmpty();
  }

  public void takeReplies(BiConsumer<Integer, List<Message.Letter>> toNode) {
    replies.forEach(toNode);
    replies.clear();
  }

  public long memoryBytes() {
    return bytes + (long) Message.ENTRY_BYTES * versions.size();
  }

  private boolean admits(Message.Letter letter) {
    boolean fits = bytes + letter.memoryBytes() <= MOST_BYTES;
    bytes += fits ? letter.memoryBytes() : 0;
    return fits;
  }

  private int nodeOf(int peerId) {
    return directory.peer(peerId) instanceof Peer peer ? route.nodeOf(peer) : Route.NOWHERE;
  }
}
