package org.peerlog.server.http.load;

import io.vertx.core.Future;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.peerlog.server.http.exchange.Call;

/**
 * Lets only a few of a peer's small writes be judged at once. The others wait, in order, before
 * they hold a thread or sorting space. Safe for many threads.
 */
final class WriteQueue {
  private static final int MOST_AT_ONCE = 8;

  private static final class Turn {
    final CompletableFuture<Boolean> start = new CompletableFuture<>();
  }

  /** By peer, in order of arrival. Guarded by this. */
  private final Map<Integer, Set<Turn>> turns = new HashMap<>();

  <T> Future<T> inTurn(Call call, Supplier<Future<T>> work) {
    int peer = call.peer().id();
    var turn = new Turn();
    call.exchange().onInterrupt(turn.start::completeExceptionally);
    change(peer, queue -> queue.add(turn));
    return call.exchange()
        .await(turn.start)
        .compose(_ -> work.get())
        .andThen(_ -> change(peer, queue -> queue.remove(turn)));
  }

  private void change(int peer, Consumer<Set<Turn>> change) {
    List<Turn> first;
    synchronized (this) {
      var queue = turns.computeIfAbsent(peer, _ -> new LinkedHashSet<>());
      change.accept(queue);
      first = queue.stream().limit(MOST_AT_ONCE).toList();
    }
    first.forEach(turn -> turn.start.complete(true));
  }
}
