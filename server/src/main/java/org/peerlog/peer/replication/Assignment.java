package org.peerlog.peer.replication;

import java.util.List;
import java.util.function.IntFunction;
import java.util.function.ToIntFunction;
import org.peerlog.datalog.directory.FormerCopy;
import org.peerlog.datalog.directory.Moves;

/**
 * What one directory says of a copy.
 *
 * @param others the peer's other copies, the primary first
 * @param nodeWithKey the number at which a key can be reached, or else this copy's own
 */
public record Assignment(
    int node,
    List<Other> others,
    Moves moves,
    ToIntFunction<String> nodeWithKey,
    IntFunction<String> nameOfNode) {

  public record Other(int node, String key) {}

  public boolean isOtherCopy(int otherNode) {
    return others.getFirst().node == otherNode || others.getLast().node == otherNode;
  }

  /** As {@link #nodeWithKey}. */
  int nodeOf(String key) {
    return others.stream()
        .filter(other -> other.key.equals(key))
        .mapToInt(Other::node)
        .findAny()
        .orElseGet(() -> nodeWithKey.applyAsInt(key));
  }

  /** For operators. The key is not this copy's own. */
  String describe(String key) {
    int other = nodeWithKey.applyAsInt(key);
    if (other != node) {
      return "node " + nameOfNode.apply(other);
    }
    return moves.formerCopies().stream()
            .filter(former -> former.key().equals(key))
            .map(FormerCopy::url)
            .findFirst()
            .map(url -> "the machine at " + url)
            .orElse("the machine")
        + " that had the key "
        + key;
  }

  /** What the owner's commands call the node with this key. */
  String requestFile(String key) {
    return nameOfNode.apply(nodeWithKey.applyAsInt(key)) + ".pem";
  }

  /** Whether the copies need not meet afresh when one assignment follows the other. */
  public boolean continues(Assignment earlier) {
    return others.equals(earlier.others)
        && moves.present().stamp() == earlier.moves.present().stamp();
  }
}
