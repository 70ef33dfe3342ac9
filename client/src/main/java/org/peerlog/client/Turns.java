package org.peerlog.client;

import java.net.URI;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The nodes that one call has yet to try. A silent node may be only paused, so it is left only for
 * one that responds, and gets a second turn in case that one can't serve.
 */
final class Turns {
  private final Queue<URI> untried;
  private final Set<URI> leftOnce = ConcurrentHashMap.newKeySet();
  private final Predicate<URI> responds;

  Turns(List<URI> nodes, Predicate<URI> responds) {
    this.untried = new ConcurrentLinkedQueue<>(nodes);
    this.responds = responds;
  }

  @Nullable URI next() {
    return untried.poll();
  }

  boolean hasNext() {
    return !untried.isEmpty();
  }

  /** Whether to give up the node whose turn it is, which has been silent for a while. */
  boolean leaves(URI node) {
    if (!hasNext() || responds.test(node) || untried.stream().noneMatch(responds)) {
      return false;
    }
    if (leftOnce.add(node)) {
      untried.add(node);
    }
    return true;
  }
}
