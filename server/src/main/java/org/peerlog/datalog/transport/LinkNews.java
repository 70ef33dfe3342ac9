package org.peerlog.datalog.transport;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/**
 * Queues news of links, such as a loss, for a reader that may be busy. Frames wait within a {@link
 * FrameQuota}, but news can't be refused, and another node can cause any amount of it. Safe for
 * many threads.
 *
 * <p>Invariant: news of one source with no frame in between takes one place in the queue. There
 * each kind is told once, in the order in which the kinds last came. So the reader hears of every
 * kind after it last happened, and the latest news last.
 *
 * @param <R> the reader
 */
public final class LinkNews<R> {
  private final BiConsumer<Integer, Consumer<R>> queue;

  /** The places that are queued, and that nothing has been queued behind. */
  private final Map<Integer, Place> open = new ConcurrentHashMap<>();

  /**
   * @param queue is given the source, and what to run in its turn
   */
  public LinkNews(BiConsumer<Integer, Consumer<R>> queue) {
    this.queue = queue;
  }

  public void tell(int source, String kind, Consumer<R> news) {
    var fresh = new Place(source);
    Place used = open.compute(source, (_, last) -> (last == null ? fresh : last).with(kind, news));
    if (fresh.equals(used)) {
      queue.accept(source, fresh);
    }
  }

  /** Call it before queuing anything of this source's that later news must not overtake. */
  public void separate(int source) {
    open.remove(source);
  }

  private final class Place implements Consumer<R> {
    private final int source;
    private final SequencedMap<String, Consumer<R>> byKind = new LinkedHashMap<>();

    Place(int source) {
      this.source = source;
    }

    synchronized Place with(String kind, Consumer<R> news) {
      byKind.putLast(kind, news);
      return this;
    }

    private synchronized List<Consumer<R>> all() {
      return List.copyOf(byKind.values());
    }

    @Override
    public void accept(R reader) {
      open.remove(source, this);
      all().forEach(news -> news.accept(reader));
    }
  }
}
