package org.peerlog.access;

import java.io.IOException;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.peerlog.directory.FormerCopy;
import org.peerlog.directory.Moves;

/**
 * The replicas that have left in this primary's term, and may have its latest list of tokens.
 *
 * <p>Invariant: a primary that starts takes no token until it has seen the list of each node that
 * has been its replica since its own folder was last known to be current. The time of that is in
 * the folder, so it goes back with it. Only a list that this primary signed is believed.
 */
final class FormerReplicas {
  private final TokenFile inNodeFolder;
  private final Set<String> answered = ConcurrentHashMap.newKeySet();

  /** No copy that left under this placement, or before it, knows more than this folder. */
  private volatile long heardAtMillis;

  private boolean isSaved;

  /**
   * @param sinceMillis when this primary's term began, or its tokens were dropped
   * @param inStepAtMillis stands in for the time in a folder that has none, such as one that an
   *     earlier release wrote
   */
  FormerReplicas(TokenFile inNodeFolder, long sinceMillis, long inStepAtMillis) throws IOException {
    this.inNodeFolder = inNodeFolder;
    long saved = inNodeFolder.readHeard();
    isSaved = saved >= 0;
    heardAtMillis = Math.max(sinceMillis, isSaved ? saved : inStepAtMillis);
  }

  /** The keys of those that are still to answer. From any thread. */
  List<String> awaited(Moves moves) {
    return unheard(moves).stream()
        .filter(copy -> !copy.isOff() && !moves.areAllOthersOff())
        .map(FormerCopy::key)
        .filter(key -> !answered.contains(key))
        .toList();
  }

  /** What it sent is on disk. Returns whether that is its first answer. */
  boolean answered(String key) {
    return answered.add(key);
  }

  /**
   * @param isCurrent whether this process has all of the peer's tokens
   */
  void save(Moves moves, boolean isCurrent) throws IOException {
    if (!unheard(moves).isEmpty() && (isCurrent || !isSaved)) {
      long next = isCurrent ? moves.placedAtMillis() : heardAtMillis;
      inNodeFolder.writeHeard(next);
      heardAtMillis = next;
      isSaved = true;
    }
  }

  private List<FormerCopy> unheard(Moves moves) {
    return moves.formerCopies().stream()
        .filter(copy -> copy.leftAtMillis() > heardAtMillis)
        .toList();
  }
}
