package org.peerlog.client;

import java.net.URI;
import java.time.Duration;
import java.util.Deque;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The nodes that one call has yet to try. A silent node may be only paused, so it is left only for
 * one that responds, and gets a second turn in case that one can't serve.
 */
final class Turns {
  private final Deque<URI> untried;
  private final Set<URI> leftOnce = ConcurrentHashMap.newKeySet();
  private final Predicate<URI> responds;
  private final Duration patience;

  /**
   * @param patience how long a silent node has to answer a probe, if another node answers one
   */
  Turns(List<URI> nodes, Predicate<URI> responds, Duration patience) {
    this.untried = new ConcurrentLinkedDeque<>(nodes);
    this.patience = patience;
    this.responds = responds;
  }

  @Nullable URI next() {
    return untried.poll();
  }

  boolean hasNext() {
    return !untried.isEmpty();
  }

  boolean hasLeftSilentNode() {
    return !leftOnce.isEmpty();
  }

  /** Whether to give up the node whose turn it is, which has been silent for a while. */
  boolean leaves(URI node) {
    if (!hasNext() || !(replacementFor(node) instanceof URI other)) {
      return false;
    }
    untried.remove(other);
    untried.addFirst(other);
    if (leftOnce.add(node)) {
      untried.add(node);
    }
    return true;
  }

  /** Probes all at once, since a second silent node must not use up the caller's time. */
  private @Nullable URI replacementFor(URI node) {
    ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor();
    try {
      List<Callable<URI>> others = untried.stream().map(this::probe).toList();
      Future<URI> own = threads.submit(probe(node));
      Future<URI> firstOther = threads.submit(() -> threads.invokeAny(others));
      try {
        own.get(patience.toNanos(), TimeUnit.NANOSECONDS);
        return null;
      } catch (ExecutionException | TimeoutException _) {
        URI other = firstOther.get();
        return own.state() == Future.State.SUCCESS ? null : other;
      }
    } catch (ExecutionException _) {
      return null;
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
      return null;
    } finally {
      threads.shutdownNow();
    }
  }

  private Callable<URI> probe(URI node) {
    return () -> {
      if (!responds.test(node)) {
        throw new TimeoutException(node + " does not respond");
      }
      return node;
    };
  }
}
