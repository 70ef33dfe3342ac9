package org.peerlog.peer.access;

import java.util.LinkedHashSet;
import java.util.List;
import java.util.function.Supplier;
import org.peerlog.datalog.directory.Directory;
import org.peerlog.datalog.directory.Moves;
import org.peerlog.datalog.directory.Peer;

/** Which of a peer's former copies have yet to say what they know of its tokens. */
record AwaitedCopies(Supplier<Directory> directory, Signers signers) {
  /**
   * A former copy that the directory no longer lists says what it knows in its farewell. Only the
   * peer's copies can tell that its key is just an old one of a present node's, or that a copy
   * which has served throughout vouches for it. So the wait also ends once they are in step.
   */
  boolean awaitsFormerCopy(TokenExchange exchange, Peer peer) {
    return !awaitedNodes(exchange, peer).isEmpty()
        || (!exchange.isUpToDate()
            && awaitedKeys(exchange, peer).stream()
                .anyMatch(key -> isUnaccountedFor(key, exchange.moves, peer)));
  }

  /** If the placement does not say when it left, the copy's own record has to. */
  private boolean isUnaccountedFor(String key, Moves moves, Peer peer) {
    return moves.formerCopies().stream()
        .filter(copy -> copy.key().equals(key))
        .map(copy -> copy.leftAtMillis() > signers.inStepAtMillis().applyAsLong(peer))
        .reduce(Boolean::logicalOr)
        .orElseGet(() -> signers.recordsHolder().test(peer, key));
  }

  /** A machine that the directory no longer lists can't be asked. */
  List<Integer> awaitedNodes(TokenExchange exchange, Peer peer) {
    return awaitedKeys(exchange, peer).stream()
        .flatMap(key -> directory.get().nodeWithKey(key).stream().boxed())
        .toList();
  }

  List<String> awaitedKeys(TokenExchange exchange, Peer peer) {
    var keys = new LinkedHashSet<>(exchange.awaitedReplicas());
    if (exchange.takeover != null && !exchange.takeover.formerPrimaries().isEmpty()) {
      keys.addAll(exchange.takeover.awaited(exchange.placement));
      signers.moves().apply(peer).neverHeld().forEach(keys::remove);
    }
    return List.copyOf(keys);
  }
}
